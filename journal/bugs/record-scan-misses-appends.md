# Calls that ran again in a row missed the rows that those just ahead had appended

Kind: wrong answer. State: fixed.

## Found by

A model testing the core of 0.2.0 on three real nodes, with no fault.

## How it showed

A procedure scans one owner's rows of a record table, declines if there are five, and otherwise appends one. With 16
callers, 6 of 40 owners got six or seven.

## Cause

In a rerun each call reads over a forecast of the writes ahead of it. An appended row has no stamp yet, and scans hide
unstamped rows, meaning to hide only the transaction's own. The sequencer then trusts a forecast that came true, and
does not check the range against it.

## Fix

A scan whose range could come to hold a forecast append stops with `VersionNotYetKnown`, and leads the next rerun. That
goes by the owner, since a range that ends at a sequence number holds the final key but not the unstamped one.

## Test

`RecordTablesTest.callsThatRunAgainInARowSeeEachOthersAppends`, with both kinds of range. Seen to fail without the fix.

## Cost

Calls that scan and append under one owner go one at a time.

## Tries and guesses

Showing the forecast rows cannot work: two calls' appends to one owner have the same unstamped key, and a procedure may
use the key that it is shown.
