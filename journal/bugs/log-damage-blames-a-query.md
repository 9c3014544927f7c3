# Damage to old log made a statement fail for good

Kind: other promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** After one bad bit in a retired payment in a follower's log, a statement there got `PROCEDURE_FAILED`, which no client tries again.

**Cause.** The store knows nothing of the log's exceptions, and took one for the query's own.

**Fix.** `RetiredOrigin`, which is a query's only way to the log, gives `UNAVAILABLE`.

**Test.** `RetiredOriginTest`.

**Cost.** None.
