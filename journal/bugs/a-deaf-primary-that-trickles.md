# A failover took up to 25 s if the deaf primary went on sending

**Found by** an independent tester who recorded clients' requests, a model (`deaf-primary-delays-failover`).

**How it showed.** Nothing reached the primary, but it still sent a slow download. Most sessions failed over in 4 s, and some in 12 to 25 s.

**Cause.** A packet from a primary that its standby calls dead threw away all the evidence, since a paused exit may have just woken. That held for every later packet too, so a takeover needed a gap in the download.

**Fix.** Only the packets of the first 2 s count as such a waking. After that, a primary that has still answered nothing is deaf, as one that its standby calls alive already was.

**Cost.** None that we measured.

**Test.** `TestADeafPrimaryIsLeftThoughItsDownloadTrickles`. Without the fix, 20 of 30 seeds took over 8 s. With it, the slowest takes 5.5 s.
