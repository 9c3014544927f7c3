# A row that was put before its table became a record had no receipt

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** After a change from `APPEND` to `RECORD`, a bank could read its earlier row, and its receipt was `NOT_FOUND`.

**Cause.** Only transactions from before the record's tree were searched for such rows.

**Fix.** Any transaction that appended nothing is searched for, in the record tables that were declared anew after it. So a decline in the ledger still costs no search.
One that also appended to another table gets a receipt for those rows alone, since ordinary receipts would otherwise search up to five million rows.

**Test.** `ApplicationUpgradeIT.aRowThatWasPutBeforeItsTableBecameARecordIsRestated`.
