# A total without a name stopped one node after another, and a long name ended every audit

Kind: crash. State: fixed.

**Found by** an independent tester (a model), on real nodes, as three faults.

**How it showed.** An application added up its record by a field that a member fills in.

- One row without that field stopped the archive's writer when the period was sealed, then the next writer, and each again after its restart.
- So did 500 different names of 900,000 letters, which filled the heap.
- One name of 60,000 letters gave a summary that could never be read, so `ledger audit --full` and `archive check` failed for good.

**Cause.** The guard covered the application's function, but not what it had returned. `Tally` limited the number of names and nothing else, and first met a null when it sorted them.

**Fix.** `Tally` checks each new name as it is added, where a fault costs only that table's totals. `Summary` reads any name that release 0.3.0 could store. Lifting the parser's limits was not enough for half a surrogate pair, so such a half is read as the text of its escape.

**The same mistake elsewhere.** One table's totals that did not fit the row cost all tables theirs, the ledger's too. Now the largest go first. A record indexer's keys were already checked.

**Tests.** `TallyTest.anUnusableNameCostsOnlyItsTablesTotals` and `SummaryTest`, each seen to fail without the fix. The tester's three cases hold on real nodes.

**Cost.** A name of over 1,024 bytes, which used to work up to 50,000 letters, now costs its table's totals.
