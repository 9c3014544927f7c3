# A period that was sealed while an application was removed got no totals

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** Eleven rows of 100 added up to 100 in `sys.summaries`. The period with ten of them had been summarised between `app remove` and `app activate`.

**Cause.** `Tally` asked the active version, and took the lack of one for a failure of the application. No summary is made twice.

**Fix.** It asks [the last version that declared the table](../tenures.md). The state keeps the last 16 versions, and a period is summarised soon after its seal, so the node has that code.

**Rejected.** Waiting for the application's return would keep every row of the ledger from retiring, for good if it never returns.

**Test.** `TallyTest`.

**Cost.** The `total` function of a removed version still runs, for the rows that it wrote.
