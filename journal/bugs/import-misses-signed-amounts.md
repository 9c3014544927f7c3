# `ledger import` opened debits as credits if each mark came with its amount

Kind: wrong answer. State: fixed.

**Found by** a model that checked whether the tests of 0.2.0 had been weakened.

**How it showed.** A sheet of five accounts had a column `D/C` with `100,00 DR`, `20,00 CR` and so on. Release 0.2.0 refused its two debits, and a dry run at f34ac58f counted all five as credits.
Both passed over a column that repeated each balance with its sign, as `-100,00`.

**Cause.** The [new rule](../import-doubts.md) takes a column of signs to have few different values, and amounts all differ. The old case `100,00 DR` had moved to the new test and passed there,
but only because its sheet had one row, in which every column has few values.

**Fix.** A column also stops the import if most of its cells repeat their row's balance, and one of those has anything beside it but a plus or the currency. That needs no word list.
So does a column that repeats the balance in some rows and is empty in the others, as one of debits is, and any amount that is followed by a well-known word for a debit. Other negative amounts pass, since a column of last movements is harmless.

**Test.** `ImportCommandTest.aColumnOfSignedAmountsStopsTheImportHoweverManyValuesItHas`. Its five cases with a mark were seen to fail without the fix.
