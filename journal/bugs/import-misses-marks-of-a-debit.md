# `ledger import` still opened some debits as credits

Kind: wrong answer. State: fixed.

**Found by** a model that tried to break the fixes.

**How it showed.** A row of 500.00 opened as +500.00, with exit 0, beside any of these: `BALANCESIGN` or `Vorzeichen` = `-1`, `balancesign` = `N`, `DRCRIND` = `1`, `Notes` = `Debit balance`, `Status` = `OD`, `Indicator` = `Debit Bal`, `is_debit` = `1.00`, `credit_flag` = `false`, `details` = `DR`. Close spellings, such as `BalanceSign` or `1.0`, were refused.

**Cause.** In `DebitMarks`, `SIGN` needed word boundaries, which a heading in one case lacks. `Debit balance` and `OD` were excused under a heading such as `Notes`. `-1` and `Debit Bal` were no marks, a flag could end only in `.0`, and `credit_flag` was unknown. `AccountSheet` did not look at `details`.

**Fix.** Those patterns are wider. `details` is refused if it is nothing but a word for a debit, so `Dr Smith` and `D` pass.

**Test.** `AccountSheetTest.aDebitIsRefusedHoweverItsHeadingAndMarkAreSpelled`, seen to fail without the fix.

**Cost.** More clean files are refused, by the name of the column: a branch called `OD`, say. No list knows every bank's codes, so the command still names each column that it passes over.

**That fix made a new miss.** A second such model showed at 0b9e599 that `Soll/Haben-Vorzeichen` = `1` now opened, as "Vorzeichen" had become a plain sign, whose 1 is a credit. It also found `DR_FLAG` = `Y`, `CR_FLAG` = `N`, `-1,00` and some more.
All are refused now. `aFlagForTheSignIsKnownByItsAbbreviationToo` was seen to fail before.

**The end of the lists.** Each wider list met a further code: a posting key of 40, Dutch `Af`, Italian `Dare`. A title "In thousands" was passed over too. `DebitMarks` is gone, and the import now [stops at any column that has the shape of signs](../import-doubts.md).
The debits of the tests above are now cases of `ImportCommandTest.aColumnThatCouldHoldSignsOrUnitsStopsTheImport`.

**Two wrong reasons** went with it. `1.234,-` was called negative, and is now the whole amount that it means. A heading with a line break was "EOF reached", and is now read.
