# A client that reads JSON numbers as doubles rounded amounts past 2^53

Kind: wrong answer. State: fixed.

## Who found it

A model reading the code and the manual of 0.1.0.

## The fix

0.2.0 had mended it before this was checked. `?numbers=strings` quotes them, and the manual says so. The default stays,
as programs written for 0.1.0 expect numbers.

## The test

`RequestsIT` asks with `numbers=strings`. It was read against the report, and passes. It was not run on 0.1.0.
