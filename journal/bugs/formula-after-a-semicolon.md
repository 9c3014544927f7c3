# A statement's CSV left a formula after a semicolon unguarded

Kind: security. State: fixed.

## Who found it

An independent tester (a model), from the output alone.

## How it showed

Another bank's message `a;=1+1` was printed as it was. A spreadsheet that splits at semicolons may run the second half. Nobody opened one to see.

## The cause

Only the start of a cell was guarded.

## The fix

An apostrophe also follows each semicolon that comes before `=`, `+`, `-` or `@`, with or without blanks and quotes between. Quoting the cell would not do, since for such a spreadsheet the quote is in the middle of a field.

## The test

`StatementPrinterTest.aFormulaAfterASemicolonStaysTextToo`.
