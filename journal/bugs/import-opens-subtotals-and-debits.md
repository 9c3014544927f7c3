# An import still opens subtotals, and debits that are marked in the details

Kind: wrong answer. State: open.

**Found by** an independent tester (a model), who tried to break f6607fc9.

**How it shows.** The rows 500, subtotal 500, 100, 200, subtotal 300 and total 800 open 2,400 EUR. And `DR 75.00`, `75.00-` or `(75.00)` in `details` open in credit, although `75.00 DR` stops the import.

**Cause.** `SumRows` asks only whether the largest row so far equals all the others. `UnusedColumn.DEBIT` is still a list of what is dangerous.

No fix has been tried, and it has no test yet. `--total` catches both.
