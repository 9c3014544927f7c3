# `"amount": " "` captured a whole hold

Kind: wrong answer. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e. It still showed at 9bd4e92.

## How it showed

Blanks in any optional number counted as leaving it out. A hold never expired, and an amendment went unchecked.

## The cause

Jackson reads a blank string as null for boxed scalars, even with coercion turned off.

## The fix

`Json.MAPPER` refuses empty and blank text for every type but a string.

## The test

`JsonTest.blankTextDoesNotCountAsLeftOut`. Six of its eight types failed without the fix.
