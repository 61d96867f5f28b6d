# An urgent byte vanished

Found by an independent tester of the proxy, a model: urgent-byte-dropped. `abc!def`, with `!` sent as TCP urgent data,
arrived as `abcdef` with a clean end, in both directions.

The kernel takes such a byte out of the stream unless `SO_OOBINLINE` is set, which `tcpsock` now does for client and
exit. A read stops short at the urgent mark, so the exit no longer takes a short read for an empty socket once it has
seen one. The byte arrives in its place but is no longer marked urgent; carrying the mark would need a new frame.

It costs one system call a connection. `TestUrgentBytesStayInTheStream` shows it.

## That option reset programs that ask for Multipath TCP

Found by an independent tester of the clients, a model (`mptcp-program-is-reset`). Go listens with Multipath TCP by default, and such a connection refuses `SO_OOBINLINE`, so the proxy port and forwards reset it.
They now listen with plain TCP, as relays do, and the program falls back. No dialler asks for it, and no other listener's sockets reach `tcpsock`. `TestAProgramMayAskForMultipathTCP` shows it.

## A stream could stand for good at an urgent byte

`TestUrgentBytesStayInTheStream` once read `abc` and nothing more. A loop of such exchanges stalled 10 times in 14,752, and never in 12,810 without the urgent flag.
Our first guess was the exit's trust in short reads, but the stalls stayed without it. Linux answers EAGAIN to a read at the urgent mark while a signal is pending, and Go's scheduler sends signals all the time. Both ends then waited for an event that had already come.
Both now read again if the socket still has bytes. `TestUrgentBytesStallNoStreamWhileSignalsArrive` shows it.
