# Commands go through ssh once the operator's address has changed

**The problem.** `setup` has the exits admit only the network's servers and the address from which it ran. Home addresses change. Every command then failed, and no revocation arrived,
until the operator ran `setup` again or [named their own tunnel](the-operator-in-the-tunnel.md) in `LARCHWAY_PROXY`. The case for this passed, but only because `fleet status` named the cause.

| Option | Against |
|---|---|
| Admit everybody at the control port, which asks for a knock and a key anyway | A scan then finds an open TLS port beside each exit, on the relay's machine. |
| Add each new address to `operator-from` | Something must first get through, and the list would fill with addresses that strangers have since been given. |
| Start a client inside the command | The folder needs an account of its own, each command spends dials, and it fails when the relay is blocked, which is when commands are needed. |
| Use a client that is found running | It may be another network's, and often there is none. |
| **Call the exits through the ssh login that `setup` used** | Each command logs in, and may ask for a passphrase. It needs an sshd that forwards. |

Only the last was built. The exits admit their own servers already, so nothing changes on them.

**When to take it.** A command first opens a connection to every exit's control port, and goes on as soon as one is accepted. That costs every command on such a network one round trip.
To fall back after a failure would cost nothing, but the calls have limits of 3 s, which a passphrase outlasts, and one dead exit would start ssh for every command.

**Which servers.** Only those of exits in service. A retired server may have been seized, and a relay is never to learn the operator's address. The agent is not forwarded.

**A wrong guess.** At first ssh was left to end by itself, when its input closed with the command. With one of two servers dead, the test then took 162 s, since ssh waits for its connections to that server's exits,
and holds the command's standard error meanwhile. The command now kills it, and the closed input only covers a command that is killed.

The test has two servers with a real sshd, in namespaces. After the change of address it adds, shows and revokes an account, loses the first server, and retires that as seized.

**What a tester found.** Fifteen commands worked from a new address, each with one login, in 0.3 to 0.4 s. Two things did not.

- `setup` for a further server failed, since it used only its own login, and that server had no exits yet. A blocked relay is replaced in just that way. It now takes the way through ssh unless the server has exits.
- A monitor's file showed healthy exits as `down`, and the panel and the metrics use the same code. None of them has the exits' settings, which were the only sign that a firewall might be the cause.
  They now say `unknown` unless another exit cannot reach it either. The price is that a fleet whose exits are all dead is `unknown` to them too. The alerts count both alike.
