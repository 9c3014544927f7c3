# One bank's deeply nested unknown field failed other banks' forwarded writes

Kind: promise. State: fixed.

## Found by

A model reviewing the write path at a67a63e, on three real nodes.

## How it showed

They ended `UNKNOWN` after 8 s.

## Cause

The client's protobuf was wrapped in a shared message, which then passed the parser's depth limit and was dropped whole.

## Fix

0.2.0 had mended it. A proposal holds its writes in the flat encoding of `Shipping`, made from the parsed request, so
nothing unknown travels.

## How it was checked

The original case passes on real nodes.

## Test

None sends such a field. `ShippedRunsTest` covers the encoding, which has no place for one.

## Cost

None beyond that of 0.2.0.
