# `ledger import` refused a good file with a column such as `branch_cd`, or details such as `12 Elm St`

Kind: promise. State: fixed.

**Found by** a model that tried to break the import's fixes, on a real node. The address was a lead, which a test then showed.

**How it showed.** The column was said to mark the balance as a debit, and nothing was imported. A balance of `5` before `12 Elm St` was called a split amount.

**Cause.** The fix in 6633397. It found `cd`, `sign` or `debit` anywhere in a heading, and took every unknown mark under it for a debit. It also took up to four short words
after a number for a currency and a sign.

**Fix.** `DebitMarks` counts an unknown mark only where the heading names a sign: as a whole, or by a pair such as `Dr/Cr`. Under a heading that merely holds such a word, only `D`, `S`, a minus or,
after `debit`, a yes counts. A split amount has at most one word that is no sign. That word may now be a currency's name, since `5,250 euros` had opened as 5.00.

**Test.** `AccountSheetTest.aHeadingThatOnlyHoldsAWordForASignNamesNone` and `anAddressAfterAWholeBalanceIsNoAmount`, both seen to fail without the fix.
`aDebitIsFoundUnderALongerHeadingToo` guards against the opposite mistake.

**Cost.** What can be read both ways is still refused, such as `12 Elm` or `12 Elm Dr` after a balance with no decimals.
