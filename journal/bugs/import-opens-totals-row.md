# `ledger import` opened a row of totals as an account, and so doubled the money

Kind: wrong answer. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e. It still showed at 9bd4e92.

## How it showed

Under a `bank` column, `north,Total,EUR,1250.00` opened `north/Total`.

## The cause

Nothing looked for totals. Without that column they failed only for lack of a slash.

## The fix

A bank or a bare name that is a word for a total, in any of several languages, is a bad row. A real account of that name
is given in full, as `north/Total`.

## The test

`AccountSheetTest.aRowOfTotalsIsNotOpenedUnlessItsNameIsGivenInFull`. It failed without the fix.

## Failed tries and wrong guesses

Looking for a balance that equals the sum of those above it needs no words. It would refuse 100, 100 and 200.

## What is left

Nothing. A total under a word that is not on the list is now [found by its sum](import-trusts-what-it-does-not-know.md), though that also stops at 100, 100 and 200.
