# A client transaction took retired rows for absent

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes with an archive.

**How it showed.** A transaction that listed a range as empty was Committed, although a payment had entered the range and then retired. One that listed a retired payment with its right version got `CONFLICT` at every try, and one that listed it as absent was Committed.

**Cause.** `ClientTransactions` read stored keys and spans by itself, and so passed by what `StoredTable` knows of record tables. For the same reason it missed the rows that were put while such a table had the layout `APPEND`. A key's history did not ask about retirement either, and was empty.

**Fix.** It reads through `StoredTable`. A key, a range or a history that reaches retired rows gives `TOO_OLD`. The run does not depend on the horizon, or each seal would be a conflict.

**Rejected.** Validating against the archive would make the leader's executors wait for it. Nothing needs that, since a retired row never changes.

**Tests.** Two cases of `RecordTablesTest` about client transactions. Both failed without the fix.

**Cost.** Each such key or range of a record table reads the horizon.
