# A closed upload died in its program's own kernel

Found by an independent tester of the clients, a model (`closed-upload-six-minutes`). Programs wrote 3 MB and closed, and the destination was busy for 6.5 minutes. Seven of eight were reset after 125 KB.

**Cause.** What the client had not read was still in the closed socket. Linux drops such a socket once its window has been shut for about 330 s. `--tun` already opened its windows a little for that reason.

**Fix.** After each four minutes in which a program could send nothing, the client reads what has arrived, up to 1 MiB, and 8 MiB in all. That opens the window, and the kernel's count starts again.
A first form counted from the last write to the stream. The same tester showed that a destination which crawls defeats that, since short reads open no window (`closed-upload-slow-destination`).

| Lost | Why |
|---|---|
| Read the whole upload ahead | Nothing shows which program has closed, so every stalled upload would cost megabytes. |
| Enlarge the kernel's buffer | An ordinary user may not. |

**Cost.** Up to 32 MiB in all beyond `--buffer`, while uploads stand for over four minutes. Once that is used, further ones are left to their kernels.

**Tests:** `TestTheWindowOfAnUploadThatStandsIsOpenedNowAndThen`, `TestTheWindowOfAnUploadThatCrawlsIsOpenedToo`.
