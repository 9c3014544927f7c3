# A query went by a grant that had been withdrawn, or that was only Pending

Kind: security. State: fixed.

**Found by** a model testing the clients at b58e6aa.

**How it showed.** A bank narrowed its grant from the whole bank to one account. The grantee asked `ledger.payments` with `at` a version from before, and got every payment with its message.
And on a cut-off leader, `ledger.account` showed a balance under a Pending grant that later turned Invalid, while a get of the same row was `FORBIDDEN`.

**Cause.** A query checks rights in its own code, and so in the version that it reads. The guard was to run it at the present version as well, and only if it had `at`. That catches a query that
refuses, but not one that filters, and the ledger's listings had just begun to filter. The guard also used the store's committed snapshot, which lags on a stalled disk.

**Fix.** `Reader.rights()` gives a query the state at the watermark, and the ledger reads grants and revocations there. If the data is newer and has other rights, the answer is `UNAVAILABLE`,
as for a get. The guard now runs at the watermark for every other version, Pending ones too, for jars that do not use `rights()`.

**Tests.** `QueryRightsIT`. Both failed without the fix.

**Cost.** One new call. A member's query runs twice whenever its version is not the watermark, which under load is every current one. A jar's query that filters by rights and does not use `rights()` still filters by the old ones.

**What else was weighed.** Marking the tables that hold rights would change the record `Table`, which jars construct. The store cannot find them by itself, as a query's reads all look alike.
