# `ledger import` still opens some debits as credits

Kind: wrong answer. State: open.

**Found by** a model that tried to break the fixes.

**How it showed.** A row of 500.00 opened as +500.00, with exit 0, beside any of these: `BALANCESIGN` or `Vorzeichen` = `-1`, `balancesign` = `N`, `DRCRIND` = `1`, `Notes` = `Debit balance`, `Status` = `OD`, `Indicator` = `Debit Bal`, `is_debit` = `1.00`, `credit_flag` = `false`, `details` = `DR`. Close spellings, such as `BalanceSign` or `1.0`, were refused.

**Cause.** In `DebitMarks`, `SIGN` needs word boundaries, which a heading in one case lacks. `Debit balance` and `OD` are in `MARK`, which `OTHER_MATTER` excuses. `-1` and `Debit Bal` are no marks, `NUMBERED` allows only `.0`, and `ASKS_THE_OPPOSITE` lacks `credit_flag`. `AccountSheet.requireNoDebitMark` skips `details`.

**Fix left to try.** Widen those patterns, move `debit balance` to `DEBIT`, and check `details` for the plain words too. More clean files would be refused, and no list knows every code.

**Test.** `AccountSheetTest.aDebitIsRefusedHoweverItsHeadingAndMarkAreSpelled`, a known issue.
