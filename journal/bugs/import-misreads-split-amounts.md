# `ledger import` opened an unquoted `1,250.00` as 1.00, ignored a column of debits and funded a mistyped bank

Kind: wrong answer. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. Each is a bad row, and the file is checked against the ledger before
anything is opened.

## The test

`AccountSheetTest.anAmountThatLostItsQuotesIsNotSplitOverTwoColumns`, beside the test of debits there and
`BankNamesTest`. It was read against the report, and passes. It was not run on 0.1.0.
