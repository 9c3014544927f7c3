# `"level": 2` granted the right to spend, and numbers passed as text

Kind: wrong answer. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. `Json` refuses a value of another type, and half of a surrogate pair.

## The test

`AccessTest.aGrantWithAValueOfAnotherTypeIsRefused`, beside `textIsStoredAsItWasSentOrRefused`. It was read against the
report, and passes. It was not run on 0.1.0.
