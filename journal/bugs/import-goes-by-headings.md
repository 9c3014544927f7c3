# `ledger import` opened debits as credits under headings that it did not know

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at eca52f2, on a real node.

**How it showed.** `BalanceSign` = `-`, `DrCrInd` = `D`, `Balance type` = `D` and `is_debit` = `1` each opened a credit. `1,250 EUR overdrawn` opened as 1.00.

**Cause.** A short mark counted only under a listed heading, and camel case hid the words. Any cell with a digit passed as an amount. A split amount was known by a list of words.

**Fix.** `D`, `S`, a dash and the like count under any heading that is not known to be about something else, such as notes or a status. Headings are split at capitals.
A short number under a heading for the sign is refused, but for `sign` = `1` and `is_debit` = `0`. Three digits after a whole balance are its thousands before any words but a street's.

**Test.** `AccountSheetTest.aMarkOfADebitCountsUnderAnyHeadingThatIsNotKnownToMeanSomethingElse` and the two after it, seen to fail without the fix.

**Cost.** More good files are refused, such as one with a dash for an empty cell under an unknown heading. The message says to remove the column.
No list can know every program's code for a debit, such as `X` = `2`. The command names the columns that it passes over.
