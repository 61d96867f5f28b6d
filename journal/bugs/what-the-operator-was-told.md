# Setup and status told the operator the wrong thing

**Found by** independent testers, who were models, in four scripts.

| How it showed | Cause | Fix |
|---|---|---|
| A server whose name has both families was put on IPv6. | `setup` took the address that ssh had reached. | It lists the server's public addresses, IPv4 first. A typed address still wins, and a server that has nodes keeps theirs, or every second run would have been refused. |
| TCP port 443 was forwarded to a container, and nothing warned. | Any program's answer passed the check. | It logs in with each kind of carrier. That also finds a closed UDP port, which was never checked. |
| After the operator's address changed, sound exits were `down`. | A filter's silence looks like a dead machine's. | `operator.explain` adds the exit's `operator-from` to every call that times out. Such an exit is `unknown`, unless other exits answer and cannot reach it. |
| A list that named only a shop shut the operator out, and `setup` did not mend it. | The flag replaces the list, and `setup` was content if any one exit admitted the operator. | The commands name each range that is dropped, and `setup` wants every exit to admit the operator. |

A failed login is a warning and no error, since the operator's own network may be the one that blocks it. `node set` does not keep the caller's address by itself, since an operator who calls through a tunnel has none that the exit could name.

**Tests.** `internal/fleet/setup/reach_linux_test.go`, `address_test.go` beside it, and `TestAnExitThatMayHaveShutTheOperatorOutIsNotCalledDown`.
