# Three kinds of command printed nothing under `--json`

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes.

## How it showed

A mistake that the parser found printed no JSON, and neither did a `ledger import` that stopped midway. An account's statement without entries printed not even its balance.

## The cause

The first two wrote their errors past the code that prints JSON. An account's balance was printed only as a part of each entry.

## The fix

Both errors are printed as JSON too. Such a statement gets the line of totals with which a bank's ends, so a program that takes each of an account's lines for an entry must now skip one without a `txid`.

## The test

`MainTest.aMistakeThatTheParserFindsIsJsonIfThatWasAskedFor` and `StatementPrinterTest.anAccountWithNoEntriesHasItsBalanceInJson`. The import's line has no test.
