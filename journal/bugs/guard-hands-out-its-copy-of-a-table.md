# The guard emptied an application's totals and its record index

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes. No release had it.

**How it showed.** An application told its record tables apart with `table.equals(FEES)`. After the upgrade its query by the record's index answered 0, and new periods had no totals. Nothing was logged.

**Cause.** The node keeps a copy of each table with guarded rules, and passed that copy to `total` and to the indexer.

**Fix.** Both get the application's own object. No other function is handed anything that the application has declared.

**Test.** `GuardedApplicationTest.totalsAndTheIndexerGetTheApplicationsOwnTable`.

**Cost.** None.
