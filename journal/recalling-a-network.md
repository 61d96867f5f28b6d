# Recalling a network before the first dial

## The problem

A client keeps what it has learned for each of its last four networks, by their public address range. Only a relay can tell it that range, so its first dials on a network went by what it had learned on the one before.
In the simulator, a phone that left Wi-Fi for mobile data with no UDP dialled quic first, although it had found UDP blocked there minutes before. Its slowest fetch took 5.2 s.

## Options

| Option | Verdict |
|---|---|
| The Wi-Fi's name, or the SIM's operator | Each system has its own interface and permission for that, and a router has neither |
| The interface's name | It tells Wi-Fi from mobile data, but not home from work |
| The machine's own address (chosen) | The client reads it already, for each dial's route |

A mobile operator gives out addresses from a large private range, so the network whose remembered subnet shares the most leading bits wins, from 8 bits on, or 32 for IPv6. Ties go to the latest.
Two homes with the same subnet are therefore guessed as before. A wrong guess lasts until the first pong.

The phone's slowest fetch now takes 1.2 s after a move, and 0.65 s if the client starts there. `TestAClientRecallsWhatWorkedOnANetworkBeforeItDials` has both.

The fleet's advice is still kept only for the last network. The client's own record outranks it, and the first Welcome replaces it.
