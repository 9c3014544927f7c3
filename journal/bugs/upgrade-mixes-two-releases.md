# A release that was unpacked over an install ran from both releases' jars

Kind: promise. State: fixed.

## Who found it

A model testing the operator's tools, as a lead from reading the code.

## How it showed

No page said how to upgrade an install. The jars' names differ by version, so unpacking removes none.

## The cause

The launcher puts all of `lib/` on the class path, in no stated order.

## The fix

The manual says to delete the install first, and the launcher refuses one that holds several releases.

## The test

`ArchiveIT.itRefusesToRunIfItWasUnpackedOverAnotherRelease`. It failed without the fix.
