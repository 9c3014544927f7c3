# The audit trail left out every key of a write after the 256th

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes at 6c76ee55. Two writes that differed only in their 257th key got the same details and hash, and no row named that key's table.

**Cause.** The list was cut to save work, on the guess that the details are cut sooner anyway. The hash is taken before that second cut, and so should have covered all.

**Fix.** The hash covers every key, and the details name the tables before the keys.

**Test.** `AuditedCallsTest`.

**Cost.** An administrator's large write is turned into JSON and hashed once, keys only.
