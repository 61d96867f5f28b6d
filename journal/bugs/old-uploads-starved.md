# Old uploads starved beside younger ones

Storms on `field` showed uploads that stood for over 5 s, when a user had several at once on a slow uplink.

Whoever has sent least goes first, and one turn in twelve goes to the three later classes in rotation. So all streams past 1 MiB shared one turn in 36.
On an uplink of 500 kbit/s that is about one packet a second between them. Reinjections kept each alive, with 100 bytes at a time.

Now a stream that has been in line for 250 ms gets every other turn that no short flight wants. A quick link gives it a turn sooner than that, so nothing changes there.
In `TestOldUploadsMoveBesideYoungerOnes`, each of four old uploads moved 6 KB in 5 s beside three young ones, and now moves 21 KB.

The first attempt also gave the longest waiter the one turn in twelve, or in four on tls. That took turns from first bytes when every stream waits long:
on a tls path of 64 kbit/s, a stream stood for over 3 s in 6 runs of 12, where the known rate is one in nine.

For the same reason the rule is off on tls paths that have windows of their own. At 32 kbit/s it took the longest stall of twelve runs from 10 to 13 s, and the runs with one from six to eight.
