# `ledger import` refused a good file with a column such as `branch_cd`, or details such as `12 Elm St`

Kind: promise. State: fixed.

**Found by** a model that tried to break the import's fixes, on a real node. The address was a lead, which a test then showed.

**How it showed.** The column was said to mark the balance as a debit, and nothing was imported. A balance of `5` before `12 Elm St` was called a split amount.

**Cause.** The fix in 6633397. It found `cd`, `sign` or `debit` anywhere in a heading, and took every unknown mark under it for a debit. It also took up to four short words
after a number for a currency and a sign.

**Fix.** `DebitMarks` keeps the strict rule, and knows the headings in which such a word means something else: a code, a date, a direct debit. A date is no mark. A number with a street is no
split amount. A currency's name now makes one, since `5,250 euros` had opened as 5.00.

**Failed try.** The first fix counted an unknown mark only where the whole heading named a sign, and allowed a split amount one word. A model that tried to break it then opened `Sign` = `N` and
`Debit (Y/N)` = `Y` as credits, and `1,250 kr DKK` as 1.00. A list of harmless headings fails safe, and a list of harmful ones does not.

**Test.** `AccountSheetTest.aHeadingThatOnlyHoldsAWordForASignNamesNone` and `anAddressAfterAWholeBalanceIsNoAmount`, both seen to fail without the fix.
`aDebitIsFoundUnderALongerHeadingToo` has the tester's cases, and failed on the first fix.

**Cost.** What can be read both ways is still refused, such as `12 Elm` or `12 Elm Dr` after a balance with no decimals, and an unknown heading with `debit` or `sign` in it.
