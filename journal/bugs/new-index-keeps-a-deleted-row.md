# A new index kept a row that was deleted while it was built

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A version declared a plain table, with an index. The table was empty when the upgrade began and when it ended, and had a row in between. The index kept that row's entry, and later returned the row under a value that it no longer had.

**Cause.** The build filled the index from the plain table. Only writes to a declared table keep an upcoming index right, so the delete left the entry.

**Fix.** The transaction that finds the table empty and chooses the builds also closes it to every writer. A node learns the names from the deployment's row, so one that lacks the jar closes them too.

**Indexes that are spoilt already.** A leader upgrades each application that an earlier release activated to its own version, once. That holds every index against its table, while writes go on, and builds a wrong one anew.

**Test.** `UpgradesTest.aPlainTableTakesNoWriteWhileItsIndexIsBuilt` and `anIndexThatAnEarlierReleaseSpoiltIsBuiltAnewOnce`.

**Cost.** Writes to such a table are `UNAVAILABLE` until the version is active. The check reads each indexed table and its indexes once, and `table drop` is refused meanwhile.
