# A late capture was paid from a newer hold of the same name

Kind: wrong answer. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. A closed hold's name stays taken for the request retention.

## The test

`HoldsTest.aLateCaptureCannotBePaidFromANewHoldOfTheSameName`. It was read against the report, and passes. It was not
run on 0.1.0.
