# A row that was put before its table became a record had no receipt

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** After a change from `APPEND` to `RECORD`, a bank could read its earlier row, and its receipt was `NOT_FOUND`.

**Cause.** Only transactions from before the record's tree were searched for such rows.

**Fix.** `TransactionRows` searches the record tables that were declared anew after the transaction, and that have such rows. So a decline in the ledger costs no search.
Rows that were appended keep their own proofs, and only those that were put are restated.

**A first fix was too narrow.** It searched only for a transaction that had appended nothing, so one that did both got a receipt with half of its rows, and no error.
The fear was that every older receipt, of any application, would search up to five million rows. The transaction's own entry now answers that first: if the log or the archive has it, and it wrote nothing in that table, there is no search.

**Not taken.** Reading the rows themselves from the log. The search is needed anyway once the log is trimmed, and two sources could number a receipt's pages differently.

**What that fix broke.** If neither the log nor an archive had the entry, the search ran, and was refused above five million rows. An independent tester (a model) showed that for an ordinary payment.
`PutRowSearches` now remembers how far a search has come. The answer is `UNAVAILABLE`, which clients retry, and each try reads five million more rows.

**Weighed and not built.** A search without a bound, which would hold a snapshot long after its caller had gone. And a filter of the transactions that wrote each table: it would be faster, but its memory grows with the table.

**Cost.** In a cluster with such a table, a receipt from before that table's last declaration reads one entry of the log or the archive. If neither has it, it reads the table's old rows, unless `under` narrows that.

**Test.** `ApplicationUpgradeIT.aRowThatWasPutBeforeItsTableBecameARecordIsRestated` and `aRowThatWasPutIsRestatedThoughItsTransactionAppendedAnother`, which was a known issue, `CommittedRowsTest` and `PutRowSearchesTest`.
