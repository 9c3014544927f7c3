# Calls were Committed with other arguments than were sent

Kind: wrong answer. State: fixed.

## Who found it

A model reviewing the code at a67a63e, on real nodes. It still showed at 9bd4e92.

## How it showed

A number that was missing became 0 in a class that is no record, 200 became -56 in a `byte`, and the keys `1` and `01`
of a map were merged.

## The cause

Jackson has no setting against any of these.

## The fix

`StrictBinding` refuses each. `Json.readStored` still takes a missing number for zero.

## The test

`JsonTest.aClassNeedsItsNumbersAsARecordDoes`, `aNumberIsNotWrappedAroundToFit` and `twoSpellingsOfOneKeyAreARepeat`.
All failed without the fix.

## What it cost

A class that relied on the initial value of a primitive field must box it.

## Failed tries and wrong guesses

The first try looked for the key in the parser's current value. Jackson does not put a new map there, so the keys are
now kept there instead.
