# Zero did not lift the timeout of a hold, and null did

**Found by** an independent tester of the operator's tools, a model: `hold-timeout-zero-and-null`.

**How it showed.** `on_hold_timeout: 0` got 200 and changed nothing, so an unused account's time began to run. Null beside `status: on_hold` erased the timeout.

**Cause.** Both were read as the zero time.

**Fix.** The field is optional, as the others are.

**Test.** `TestZeroLiftsAHoldsTimeoutAndNullLeavesIt`.
