# A signed library failed if one of its classes mentioned `System.exit`

Kind: promise. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

The version became active, and every call failed with a `SecurityException` about signers.

## Cause

`ApplicationLoader` defined the rewritten class without the signers that the rest of its package had, and without the manifest's seal.

## Fix

The class gets its original's code source, and its package is defined from the manifest.

## Test

`ApplicationLoaderTest.aRewrittenClassKeepsItsSignersAndItsSealedPackage`.

## Cost

None.
