# `ledger import` opened `kr.500` as 0.50

Kind: wrong answer. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e. It still showed at 9bd4e92.

## How it showed

Likewise `Rs.25000`, `S/.800` and `Rp.750000`, with exit 0.

## The cause

The number was allowed to start at the symbol's dot, and `kr` is a symbol too.

## The fix

A dot after a letter belongs to the symbol if the number has another mark, or with `--decimal comma`. Otherwise the row
is bad, since a spreadsheet can also show half a crown as `kr.50`.

## The test

`AmountsTest.aDotAfterASymbolIsNotTakenForTheDecimalPoint`. It failed without the fix.
