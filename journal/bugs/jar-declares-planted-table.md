# A jar could declare a plain table in which a member had planted rows

Kind: wrong answer. State: fixed.

## Found by

A model testing release 0.1.0.

## How it showed

The procedure trusted the planted row, or committed rows vanished.

## Cause

Nothing looked at the table before it was declared.

## Fix

0.2.0 had mended it. The version is refused.

## How it was checked

By running the test.

## Test

`UpgradesTest.aTableThatAMemberHasWrittenCannotBeDeclared`.

## Cost

None beyond that of 0.2.0.
