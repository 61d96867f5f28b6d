# Bottlenecks at scale, in the order that we met them

The present figures are in [docs/fleet.md](../docs/fleet.md). Most of what follows was the lab's fault, and each
such fault first looked like a broken promise.

## 1. The harness needed no coordinator

We weighed a controller that commands every machine against a timetable that every machine follows alone. The
timetable won: it has nothing to overload in a storm, and the same code runs on one machine. Its price is agreeing
clocks, and one read-only page for the two facts that no plan can know, the start and who is busiest. That page was
itself a weak point once: a machine that could not read it for 10 s gave up and took 13 relays with it. Another
time a machine read the last run's page, so the page now names its plan.

## 2. An idle session held its ledger

With 2,000 idle sessions an exit, the heap was 35 KB a session, and a profile put 9 KB of that in the ledgers of sent
packets, which were shrunk only when another packet came. They are now shrunk by a timer. 20,000 sessions take 25 KB each.

## 3. Half of a worker's CPU went to waking threads

1,700 clients and their middlebox took 2.2 cores, 45% of it in Go's scheduler. Each relay's route had a timer of its
own, and each packet woke a thread. Deliveries are now rounded up to 2 ms and share a few timers, and a worker has few
threads. One thread was too few: a run with it collapsed, and showed P2, P3, P4 and P5 broken. A middlebox that sees a
keep-alive three seconds late counts it as a new connection. Since then the report gives the workers' timer lag.

## 4. Probes are the traffic

A session that has carried a byte in the last dozen seconds probes four carriers about every 350 ms, to keep the
3 s of P4. That is some 20 packets a second, against 0.3 for an idle one, so one 200-byte message costs over 200
packets. We had sized the lab by bits a second, and should have sized it by the sessions that are awake.

## 5. Overload feeds itself

The first run of 30,000 sessions had 40 relays on three machines, whose virtual network carried about 110,000 packets
a second each. Arrivals reached that after 55 s. Carriers then looked overdue, and an overdue carrier is probed every
80 ms and pinged every 100 ms, which is several times the load. Dials rose from 2,000 to 3,000 a second, joins from
2,000 to 10,000, and the run never recovered in its remaining eight minutes. The exits and relays stayed within their
memory, and no byte was wrong.

The lab made it worse: its proxy queued without bound, up to 2 GB a worker. It now sheds what is 250 ms late. But the
loop is the product's, and is not fixed. The dense probes are what tells a freeze from 30% loss within 3 s, so thinning
them trades against P4, and we had no time to measure that trade. The manual asks for headroom instead.

## 6. A transparent proxy blinded the dialler

After a blackout of 290 s, 4,962 of 5,020 sessions came back 29 s late, and had expired. We guessed at a queue of
joins. One client's log showed six dials in 17 s and then none for 43 s, minute after minute. The socket proxy
completes TCP's handshake itself, and the dialler took each answer for the end of the outage, so it never spread its
dials. The simulators had missed it, since they lose SYNs. A transparent proxy or a captive portal does the same as our
proxy, so we fixed the client and not the lab: only the first answer since the last carrier counts.

## 7. Probing a killed exit's sessions all at once

To time a failover we first made every affected session send a request at the kill. A thousand sessions that all probe
densely overloaded three workers, and gave a p99 of 27 s. Idle sessions really notice at their next keep-alive. One
in ten is now probed, beside those that happen to be busy.

## 8. One goroutine sent a worker's every packet

After the third item, all routes shared one delay line, which wrote to sockets under its lock. A worker shed packets
while its machine was 62% busy. There is now a line for each core, and it writes outside the lock.

## 9. The origin shared a kernel with the exit

Beside fifty sessions that read nothing, the others' median fetch went from 224 to 492 ms, on an exit that used 0.6
of a core. We suspected the origin's send buffers, which grow to megabytes for each stalled reply and count against the
same limit on TCP memory as the exit's sockets. They are now small, and on a larger machine the median stays at 222 ms. Each exit's machine also had an origin of its own
for calls, so a call that changed exits was answered from its start again, and the checker reported duplicates.

## 10. An idle session's takeover shortened its five minutes

The first sound run of 30,000 sessions had 294 expiries in a blackout of 280 s. All the twelve that we traced had failed
over, while idle, some 20 s before it. An exit adds a keep-alive period to the five minutes only for an idle session, and
the new exit counted a session as busy from its creation, while the client stayed silent. We could have woken the client
at a takeover, at 200 packets for each session in the middle of a storm. The exit now starts a session as idle.

## What is still open

- The full size never ran: we had 168 cores, and it needs about ten times as many.
