# The record's index lacked a new table's rows for good

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A second release added a table of refunds, and rightly kept its indexer's version. A query that should have given 700 gave 1,000, also after a restart. It took an index file that was written within a second of the deployment, or during a step back to the first release.

**Cause.** An index passes over the rows of tables that its version does not declare, and still counts their transactions as examined. The next version took its files over.

**Fix.** A note beside the index names the tables that all of its files cover, and a version with another table makes the index again. A deployed application's index from 0.3.0 has no note, and is made again once. A file that may lack the rows of a table that was given up does not go to the archive, whose readers then use the log.

**Rejected.** Stopping the index at the first row of an unknown table: it would never move again under a version that has given a table up. Naming the tables in each file: that changes a format which the archive holds, and the note does the same.

**What is left.** A spoilt file that 0.3.0 has stored in the archive stays there. Raising the indexer's version makes the nodes pass over it.

**Test.** `RecordAcrossVersionsTest`.

**Cost.** A version that adds a record table rebuilds its application's index on each node. Queries scan the rows meanwhile.
