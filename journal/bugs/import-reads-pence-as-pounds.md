# `ledger import` read `GBp`, which means pence, as pounds

Kind: wrong answer. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e.

## How it showed

The balances came out a hundred times too large.

## The cause

Currency codes were put in capitals.

## The fix

Two capitals and a small letter are a bad row, in the column of currencies and beside an amount.

## The test

`AccountSheetTest.penceAreNotReadAsPounds`. It failed without the fix.
