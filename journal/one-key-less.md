# Exits share no gossip key, and a command waits for their disks

## The gossip key

**The problem.** Every exit held one memberlist key for good, so a seized exit could still tell the others who was
alive. The port asked for no certificate, and took idle connections until descriptors ran out.

| Option | Against |
|---|---|
| A new key, sealed to each remaining exit, in every retirement record | A key schedule, and an exit that was down must catch up before it can gossip |
| memberlist over the mutual TLS of the directory | Its UDP probes need another transport |
| Check addresses against the records | Addresses can be forged over UDP |
| Remove memberlist | Deaths are noticed more slowly |

I had taken SWIM for the failure detector of failover. Searching for the readers
of `Peer.Alive` found only the status page and the pace of visits: failover uses the mesh's own heartbeats. So memberlist
went, with nine lines of `go.mod`, a port, and the code that guarded it against two panics.

| `BenchmarkFleet`, 60 exits, one run each, seconds | With SWIM | Visits alone |
|---|---|---|
| cold start | 2.9 | 1.8 |
| one revocation reaches every exit | 1.0 | 1.1 |
| every exit's gossip has noticed a death | 4.2 | 14.3 |

The last line only delays "cannot see" in `fleet status`, which asks each exit directly whether it is up.

The directory's port had the same fault in another form: 1,024 idle connections shut out the operator. Connections are now
a stranger's until a node in service has made a request on them, and strangers evict only each other, the largest first.

## A revocation on a full disk

**The problem.** An exit obeyed a record that it could not store, answered "done", and tried the disk again only when
another record came. Freeing the disk and restarting brought the account back.

Refusing the record would have been honest and worse, since the account would go on working. The exit now obeys, keeps
trying, and says so; the command counts only exits that have stored everything. Health turns 503 but admission goes on,
or full disks on all exits would shut the network.

Appending only the missing records needs less room than rewriting the log. An old test showed the trap: an operator who
frees space by deleting the log would get a new one with those records alone. A missing log is written whole.

A client must not start with a count of dials that it cannot update. It overwrites the count in place, which needs no new
block; a torn write reads as a lost count, which is safe. Failing that it removes the count, and the next start waits a minute.
