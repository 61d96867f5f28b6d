# A new address under tls carriers gave eight flows in a minute

**Found by** an independent tester of the servers, a model: `tls-nat-change-eight-flows`.

The budget took only quic flows for ones that a NAT can move. A TCP connection does not survive the move, but its next segment is a new flow to the censor before the relay resets it. The client then dialled four more.

A tls carrier that the network ends now counts as a possible flow, until a relay sees the client on the same address. Like any moved flow, it does not hold back an outage's dials.
If its relay saw only a proxy's local address, nothing can clear it.

**Cost.** After such a change a client on tls has two carriers for a minute. A NAT that changes only the ports cannot be told from any other reset, and is not counted.

**Test.** `TestTLSCarriersThatANewAddressEndedCountAgainstLaterDials`.

## Still open

A later independent tester, a model, found the same case failing in 2 of 4 runs, with 8 and 9 flows, and in 2 of 3 with release 0.5. The machine was busy, and no control was run.
One tls connection appeared from up to four ports within milliseconds. Probably Linux's NAT forgets a mapping whose only reply is a reset, and maps the next segment anew, while the client counts each connection once. No fix has been tried, and it has no test yet.
