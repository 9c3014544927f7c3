# An extractor that reads more than its row spoils its index

Kind: wrong answer. State: open, for the time between two checks.

**Found by** a model, by reading the code.

**How it shows.** An extractor reads a file, a property or a static field, and that changes. Look-ups then miss rows, or find them under their old keys. Nothing ever noticed.

**Cause.** Only a new version had its indexes held against its rows.

**Fix.** A node now repeats that check when it first leads an hour or more after its start, and then daily. An index that differs is logged and built anew. The hour keeps the pass out of restarts and failovers.

**What is left.** The index is wrong until the next check, and no fix is possible for that. The store cannot see what an extractor has read, or when that changes. To know that a look-up lacks no row, it would have to run the extractor on every row, which is a scan.
Checking only the rows that a look-up returns would find half of the errors and slow every sound index, so it was not built.

**Test.** `UpgradesTest.theNextCheckMendsTheIndexOfAnImpureExtractor`, which starts the check itself. `andItIsRightBeforeThatCheckToo` is expected to fail.

**Cost.** Each check reads every indexed row and every entry, and no table can be dropped meanwhile.
