# A spreadsheet turned a statement's ID `2.190` into `2.19`

Kind: wrong answer. State: fixed.

**How it showed.** Of 210 payments, 21 had an ID that changes when it is read as a number, often into that of another payment.

**Cause.** Only text that another bank chose was guarded with an apostrophe.

**Fix.** The `txid` is guarded too. So is text that starts with a letter but looks like a date or a boolean, such as the account `mar/1`, with the months of seven languages. No spreadsheet was run for those.

**Rejected.** An apostrophe before every name would break each program that reads accounts from the file.

**Test.** `StatementPrinterTest.anIdentifierThatASpreadsheetWouldConvertGetsAnApostrophe`, seen to fail without the fix.
