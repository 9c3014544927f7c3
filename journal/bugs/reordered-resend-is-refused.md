# A true resend whose JSON was spaced or ordered otherwise got `REQUEST_ID_REUSED`

Kind: wrong answer. State: fixed.

## Found by

The project's outside check, before 0.1.0. The manual then asked for the same bytes, which a client that encodes a hash
map again cannot promise.

## How it showed

The resend was told that its ID belonged to another request, and never learnt its outcome.

## Cause

The fingerprint was a hash of the arguments' bytes.

## Fix

`Fingerprints` hashes the JSON's tokens, and sums an object's fields so that their order does not count. Arrays keep
their order, and numbers their spelling: `1` and `1.0` differ, which errs towards refusing. A stored row also matches if
it equals the hash of the bytes, as rows that 0.1.0 wrote have no other.

## Test

`FingerprintsTest`. `aResendMayBeSpacedEscapedAndOrderedOtherwise` was seen to fail without the fix; the others check
that different requests stay different, and that old rows match.

## Cost

Each call with a request ID is parsed once more, on an executor. Not measured. New rows hold another number in the same
field. A request that was first sent to 0.1.0 must still be resent byte for byte.

## Tries and guesses

Hashing the bound arguments would also equate a missing field with `null`, but would tie stored rows to one version of
the application.
