# A program in a container lost a closed upload, or took a cut for an end

**Found by** an independent tester of the clients, a model (`container-closed-upload-is-cut`, `container-node-takes-cut-for-whole`).

**How it showed.** A program in a container wrote 2 MB and closed, and the server then said "ready". The upload ended at 0.5 to 0.9 MB. So did that of a program on the
machine itself which used the proxy at Docker's bridge address. Node.js in a container took 14 to 23 of 48 cut downloads for complete.

**Cause.** Two earlier fixes ask the kernel about the program's socket: [whether it is closed](closed-uploads-and-servers-that-speak.md), and [what it has not read](a-paused-reader-with-a-heartbeat.md).
They asked sock_diag, which sees one network namespace, needs the addresses from before any NAT, and misses a socket that is bound to a device. "Not found" counted as open, with everything read.

**Fix.** `sockdiag.Search` asks as before. If that finds nothing, and the answer matters, it tries these once for the connection:

1. It asks conntrack for the addresses before NAT. That takes `CAP_NET_ADMIN`, which `--tun` has.
2. Without that, it tries the address that was dialled as the source, with the same port. It believes that socket only if its byte counts mirror ours, since a wrong "closed" would drop a download.
3. It finds a process in each namespace that has the source address, and reads `/proc/PID/net/tcp`, as anyone may.

The units are unchanged. With `/proc` mounted as `ProtectProc=invisible` mounts it, root with only the two capabilities of `larchway-tun` still read another user's table.
An ordinary user did not, so `larchway-client` sees no container. It listens only on loopback unless its unit is changed.

## Cost

The kernel walks its whole hash table for each read of such a file, which took 10 to 15 ms on a busy machine with 524,288 buckets. So a table is read for an upload only if all of these hold:

- The upload is backed up, or has moved 4 KiB and still moved in the last 250 ms.
- The machine has some closed socket that is still sending. `/proc/net/sockstat` counts those of all namespaces.
- The connection has spent under a tenth of its time on such reads.

Paused readers that wait for a reset share one read, which again takes about a tenth of the time for each address.

These are a container's connections through `--tun`, while a closed socket lingered. Each figure is the range of three runs on two cores of a shared machine.

| | Before | From 32 KiB | From 32 KiB, and within 20 ms | Now |
|---|---|---|---|---|
| Request of 500 bytes, median | 1.8–2.0 ms | 1.7–2.0 ms | 1.6–1.8 ms | 1.7 ms |
| Request of 8 KB, median | 2.0–2.3 ms | 2.0–2.5 ms | 1.7–2.0 ms | 8.4–9.4 ms |
| Request of 100 KB, answered at once | 3.7–4.0 ms | 9.5–17.0 ms | 8.9–9.7 ms | 9.8–12.2 ms |
| The same, answered after 40 ms | 44.4–44.6 ms | not measured | 44.5–44.8 ms | 53.8–54.9 ms |
| Echo of 150 MB | 40–43 MB/s | 39–42 MB/s | 40–41 MB/s | 37–41 MB/s |

Only the first and third columns were taken in turn. To skip the read once the exit had confirmed the upload gained nothing (11.7–15.7 ms), since the answer came before the confirm.

A container's program now also shares the [known cost](a-short-download-that-node-took-for-whole.md) of a reset that waits: with much unread, its first write after a cut succeeds.

## What a tester of the fix found

An independent tester, a model, showed two holes in the first form.

- **`container-row-listed-twice`.** A table that grows while it is read repeats its last rows. Two rows counted as two sockets, so neither was believed, and 4 to 7 of 60 uploads were cut.
  Rows now count once for each namespace, and 0 of 60 are cut. `TestARowThatATableRepeatsIsOneSocket` was seen to fail without that.
- **`busy-container-upload-is-cut`.** On two busy cores, an upload with a backlog could look idle. The device now shows what waits in its buffer (`TestAConnectionShowsWhatWaitsToBeRead`, seen to fail),
  which a stop also heeds, and the limits are wider. Only that case tests the limits. We took the cost above, since the narrower ones lost data.

| A table is read | Uploads cut |
|---|---|
| From 32 KiB, within 20 ms | 15 of 398 |
| Also if the device has bytes queued | 9 of 773 |
| Also from 16 KiB, within 250 ms | 1 of 1,153 |
| **From 4 KiB, within 250 ms** | 0 of 2,304 |

The tester then showed that the fix slows machines with many guests (`many-containers-slow-every-answer`). A connection's first look is free, and each address has its own scan of `/proc`.
With 100 containers that each posted once a second, the median answer took 255 to 383 ms and not 2 to 5 ms. A router with 8,000 routes was slowed too, since each scan read them. It no longer does, though no Go test shows that.

**The containers are still slow.** We tried one scan for all addresses, and one ration for all looks at uploads that show no backlog. That was undone, since it lost data:

| The shared ration | Median post, 100 containers | Uploads cut |
|---|---|---|
| A tenth of the time, and a look is skipped while another runs | 8 ms | 85 of 1,566 on a busy machine |
| A third, and a look waits for another | 14 ms | 4 of 1,153 there, 25 of 60 beside a guest that spent the ration, and 8 of 40 in a container newer than the scan |

## Tests

`TestAGreetingCostsAClosedUploadNothingAnywhereOnTheMachine` and `TestAResetWaitsForAReaderAnywhereOnTheMachine` place the program in eight ways, and all sixteen were seen to fail without the fix.
`TestAnOpenUploadGetsItsAnswerBesideAClosedOne` guards the other side. `TestAPeerIsFoundBehindTheMachinesOwnNAT` came with a first form of step 2, which compared no counts.

The tester's case of Node.js passes, with 0 of 48. **The case of the upload still fails as it was written**, because no process lives in its namespace. With one there, as in any container,
3 of 3 uploads are whole by the proxy, by the device, and from the machine through its NAT, where 0, 1 and 0 were before.

## What is left

The client cannot see a socket in a virtual machine or on another machine, behind a second NAT or a forwarder such as that of rootless containers, or in a namespace where it sees no process.
The last could be entered with `CAP_SYS_ADMIN`, which the client's units withhold. We did not try that.

For such a socket the packets do not tell enough:

- **The upload.** Take two programs that have written more than our window admits. One has closed, and the other waits for an answer before it goes on. The first one's FIN is queued behind its bytes, so both kernels
  have sent the same. A segment with no new byte gets the same reply from both, and one with a new byte resets the first. To hold the answer until the upload has drained would serve the first,
  but stalls the second for good if its server reads no more until it is heard. To drain the kernel into our own memory only moves the limit, since an open program fills it again.
- **The download.** A kernel acknowledges bytes when they arrive, and need send nothing when its program reads them. So a Node.js that has paused with bytes unread looks like a program that has read
  them all and will write next. [The reset must reach the second and be kept from the first](a-short-download-that-node-took-for-whole.md#why-the-rest-has-no-fix).

Another developer, a model, built two guesses, and each passed its case in one run. Neither was kept, since it would act on every program that cannot be seen: all guests, and all on Windows and macOS.

| Guess | Result | Against |
|---|---|---|
| Hold the first answer while an upload of over 16 KiB moves | 3 of 3 uploads whole, by the proxy and by `--tun` | A program that has not closed gets no refusal or echo until its upload ends or stalls, which breaks P4. |
| Hold each reset for 2 s | 0 of 48 cuts looked whole, against 33 | For those 2 s a write succeeds and is lost, and a Node.js that is further behind is still misled. |

Both faults end as they would with no tunnel. `TestAGreetingCostsAClosedUploadNothingThoughItsSocketCannotBeSeen` and `TestAResetWaitsForAReaderWhoseSocketCannotBeSeen` are expected to fail.

## The tenth is gone

A connection that had spent its tenth skipped the look, and so cut the upload. It now always looks, and `TestAChattyServerCostsAContainersClosedUploadNothing` passes.
That left a read of the table for each piece of a download that runs beside a busy upload, while some closed socket lingers.

## Fewer scans and reads

| Option | Outcome |
|---|---|
| A `sock_diag` socket in each namespace | Not built. It needs `CAP_SYS_ADMIN`, which the client's units withhold, so the tables would have to stay beside it. An open socket would also keep a dead container's namespace alive. |
| Conntrack | Not built. A closed program's FIN waits behind its bytes, so no packet has shown the close. |
| Delete the search | Not done. Containers would lose closed uploads again. |
| One scan serves all addresses | Kept. A socket that is not found still gets a scan that began after it was asked for, which the earlier attempt lacked. |
| Read the namespace's counters first | Kept. If it has as many established sockets as sockets, none is closing. That needs no walk of the kernel's hash table. |

At first the counters served only a connection that had been found. With a new connection for each post, the median was still 1,380 ms on three crowded cores.
Now they serve an address once any connection has been found there, as long as that namespace still has the address.

A hundred containers each posted 8 KB a second while a closed socket lingered. Each figure is one run, on three cores of a shared machine.

| | Before: median, cores | Now: median, cores |
|---|---|---|
| A new connection for each post | 11 ms, 0.78 | 1 ms, 0.26 |
| Connections that are kept | 7 ms, 0.59 | 1 ms, 0.13 |

In both, 30 of 30 closed uploads of 6 MB arrived whole although their server spoke after the close.
The counters do not tell a listener from a closing socket. So a container that listens on any port, as for Docker's own resolver, still costs a read for each look.
`TestAGuestThatListensIsSparedTheReadingOfItsTable` is expected to fail.
