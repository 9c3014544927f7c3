# `ledger import` refused `1.234,50 kr.`

Kind: promise. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e. It still showed at 9bd4e92.

## How it showed

It "is not an amount", and nor was `12,50 лв.`.

## The cause

A symbol after the number could have no dot.

## The fix

It can, and a symbol is the same with its final dot or without.

## The test

`AmountsTest.readsWhatSpreadsheetsShow`. It failed without the fix.
