# Statements lacked a netting's message from a bank's 65th leg on

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

Of 100 accounts that one netting paid, 36 had no message in their statements.

## The cause

A bank's legs are stored 64 to a row, and only the first row had the message. An account's statement reads only its own row.

## The fix

Every row has it. Rows that are already stored stay as they are, since a final statement never changes.

## The test

`LedgerOnTheStoreTest.everyEntryOfALongNettingHasItsMessage`.

## What it cost

The message is stored once for each 64 legs, which is at most 1.3 MB more for a netting.
