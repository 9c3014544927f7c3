# `?numbers=strings` turned a Committed result into `UNKNOWN`

Kind: promise. State: fixed.

## Who found it

A model testing the clients.

## How it showed

A procedure returned a number of 1,500 digits. With `?numbers=strings`, the call was answered `UNKNOWN`, "internal
error", though it was Committed.

## The cause

The result was read again with the parser for requests, which refuses a number of over 1,000 digits. It also refuses a
long or repeated field name and deep nesting.

## The fix

`NumbersAsStrings` has a parser without those limits. A result is already bounded by its size.

## The test

`NumbersAsStringsTest`. Both of its tests fail without the fix.

## The cost

None.
