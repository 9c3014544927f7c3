# A command exited with 1 although its write was Committed

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** `ledger cutoff` and `table drop` committed their write, and the node then stalled. They said only "timed out", with the exit code that means "no effect".

**Cause.** Both read after they write, and that read's error was reported like any other. `app deploy`, `app activate` and `app remove` did the same.

**Fix.** These verbs write through `ClientCommand.commit`. After that, an error names the Committed ID and gives exit code 7. The refusal of an activation is still 1.

**Test.** `UnfinishedCommandIT` kills the node as the command reports its commit.

**Cost.** None.
