# A grant that was still Pending let its grantee test the version of a key

Kind: security. State: fixed.

## Found by

A model reading a67a63e, by reasoning.

## How it showed

A client transaction lists a key with a guessed version. Its Pending answer shows that the guess was right, though the
grant may then turn Invalid.

## Cause

Its read rules were given the head, where reads give them the committed state.

## Fix

The rule must allow the key at the head and in the committed part of the same snapshot. If only the first does, the
answer is `UNAVAILABLE`.

## Test

`ReadRulesTest.aRightThatIsStillPendingTestsNoVersion`. Seen to fail without the fix.

## Cost

A member's rules run twice for each read. In the embedded store a grant counts for client transactions only after
`commit()`.
