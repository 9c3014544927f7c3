# A gRPC write with `cancel: false` cancelled its request ID for good

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at b58e6aa.

**How it showed.** `setCall(c).setCancel(false)` was Committed as the decline `request_cancelled`.

**Cause.** `cancel` is in a `oneof` with the call, so it displaces it, and its value was ignored.

**Fix.** False is `BAD_REQUEST`.

**Test.** `RequestsIT.aWriteThatSaysNotToCancelCancelsNothing`. It was seen to fail without the fix.

**Cost.** None.
