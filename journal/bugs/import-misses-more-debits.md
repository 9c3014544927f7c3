# `ledger import` still opened `1,250 USD` as 1.00, and a balance marked `(Dr)` as a credit

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at b58e6aa.

## How it showed

Also `1,250.-`, `12,50` under `--minor-units`, and debits under `Soll/Haben`, `CdtDbtInd` or `balance_sign`. A bad row
between two ditto marks was dropped. All had exit code 0.

## The cause

A spill had to be a good amount or one of a few bad ones, and a debit one of a few marks under a few headings.

## The fix

A spill is judged by its shape. Under a heading for the sign, only a known mark of a credit or an unsigned amount
passes. A swallowed line counts as an account if it has a name, and a currency or a balance.

## The test

`AccountSheetTest.aSplitAmountIsFoundByItsShapeWhateverTheOptionsSay`, `underAHeadingForTheSignOnlyAKnownCreditIsOpened`
and `twoDittoMarksDoNotSwallowARow`. Each failed without the fix.

## What it cost

With commas as the delimiter, details such as `12` or `3 kg` after a balance with no decimals make a bad row. Writing
the decimals mends it.
