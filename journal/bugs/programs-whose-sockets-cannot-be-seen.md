# A container's program lost a closed upload, or took a cut for an end

**Found by** an independent tester of the clients, a model (`container-closed-upload-is-cut`, `container-node-takes-cut-for-whole`).

**How it showed.** A program in a container wrote 2 MB and closed. The server then said "ready", and got under half. Node.js in a container took 23 of 48 cut downloads for complete.
The first also struck a program of the machine itself that used the proxy at Docker's bridge address.

**Cause.** The client avoids both by [asking Linux about the program's socket](closed-uploads-and-servers-that-speak.md). Linux answers only about the caller's network namespace, and by the addresses before NAT.

**Fix, for the machine's own programs.** If a peer has one of the machine's addresses and is not found, it is looked for at the address that it called.

**Cost.** A second question to the kernel for each peer that is not found.

**Test.** `TestAPeerIsFoundBehindTheMachinesOwnNAT`, seen to fail without the fix.

## Still open: containers

To enter a container's namespace takes `CAP_SYS_ADMIN`, and to read its sockets in `/proc` takes sight of its processes. The client's units give up both on purpose, so neither was built.
Two guesses were built, and each passed its case in one run. Neither was kept, since it would act on every program that cannot be seen: all guests, and all on Windows and macOS.

| Guess | Result | Against |
|---|---|---|
| Hold the first answer while an upload of over 16 KiB moves | 3 of 3 uploads whole, by the proxy and by `--tun` | A program that has not closed gets no refusal or echo until its upload ends or stalls, which breaks P4. |
| Hold each reset for 2 s | 0 of 48 cuts looked whole, against 33 | For those 2 s a write succeeds and is lost, and a Node.js that is further behind is still misled. |

Both faults also happen with no tunnel. `TestAGreetingDoesNotCostAContainersClosedUploadItsEnd` and `TestAResetWaitsUntilAContainerHasReadItsDownload` are expected to fail.
