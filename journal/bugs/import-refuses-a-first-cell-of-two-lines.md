# An import refused a sound sheet whose first cell had two lines

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A quoted name and address in the first column got "a quotation mark takes another account's line into this row".

**Cause.** The guard against ditto marks took any later line that looks like an account for a swallowed one. Here that line held the row's own account.

**Fix.** A later line is refused if it names another account, or if an earlier line has named one too.

**Test.** `AccountSheetTest.aFirstCellOfTwoLinesSwallowsNothing`. The test of ditto marks has three more sheets, with the marks in the first column.

**Cost.** None.
