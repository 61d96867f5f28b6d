# An exit asked its quiet client too late

`TestALateCopyLeavesBothEndsIdle` failed when a change elsewhere moved the times of its packets. It had passed by luck.

After an outage, an exit resends a stream's bytes and takes that for use of the session. If the copy is lost, and an older one is then receipted, the client stays idle and sends nothing for 27 s.
The exit expects heartbeats, and allows a busy session only 4.7 s beyond its five minutes. It did ask when they failed to come, but only after 4.8 s. An outage that began before the answer could have expired the session up to half a second early.

It now asks after 3.6 s. That costs a packet when a heartbeat is 1.2 s late.
