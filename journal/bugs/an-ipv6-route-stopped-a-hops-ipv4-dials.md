# An IPv6 route stopped a hop's dials over IPv4

**Found by** an independent tester, a model, who read the change that has [a hop check its routes at each dial](hop-looked-at-its-lines-once.md). Release 0.5 did not have it.

**How it showed.** The domestic router advertised an IPv6 default route to a running hop with `--leave-by`, whose gates had only IPv4. When the gates restarted, the hop dialled none of them, and its users' streams stood.

**Cause.** Each dial checked the routes of both families, although the kernel answers a gate only in the gate's own.

**Fix.** A dial checks its own family. The start and the warning still check both.

**Test.** `TestEachDialChecksTheRoutes` in `internal/front/hop`.
