# An import refused a sound sheet whose first cell had two lines

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A quoted name and address in the first column got "a quotation mark takes another account's line into this row".

**Cause.** The guard against ditto marks took any later line that looks like an account for a swallowed one. Here that line held the row's own account.

**Fix.** The guard passes a row whose only cell of several lines is its first, if that has no delimiter and so cannot hold another row. With a delimiter it cannot be told from an unclosed quotation mark, so the error says to move the column.

**A failed try.** I first excused any later line that named the row's own account. A second tester then lost an account to `"Smith, John`, whose comma had shifted the swallowed line's columns.

**Test.** `AccountSheetTest.aFirstCellOfTwoLinesSwallowsNothing`. The test of ditto marks has four more sheets, with the marks in the first column.

**Cost.** None.
