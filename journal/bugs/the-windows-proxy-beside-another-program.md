# The Windows app mishandled a proxy setting that another program had touched

**Found by** an independent tester, a model: `windows-keeps-its-own-dead-proxy` and `windows-undoes-other-programs-setting`.

| How it showed | Cause | Fix |
|---|---|---|
| After another program had put the app's address back, every disconnect left browsers at a dead port | The record was gone, so the app saved its own address as the user's | The app's address is never saved. The record of a connection that another program holds is kept, and is applied if the app's setting comes back |
| A setup script that another program added was erased | Only the server was compared | Scripts, their flags and exceptions are merged into the former setting |
| Flipping "Use plain TCP" took the setting from another program | Each restart of the tunnel took it | Only connecting, or the proxy's own switch, does |

A user may also type the app's address by hand. That setting lacks the app's list of exceptions, and is left alone.

**Cost.** While it is off, the app reads the setting every 3 s, as it does while on.

**Tests.** `internal/front/desktop/proxy_test.go`.
