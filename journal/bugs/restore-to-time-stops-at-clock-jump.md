# After the clocks had been ahead for a moment, a restore to any later time dropped all that followed it

Kind: loss. State: fixed.

## Who found it

A model testing the operator's tools at 9bd4e92.

## How it showed

One write was dated 60 days ahead. `restore --to` the present said "Restored through 1.3" and exited with 0, without ten
archived payments.

## The cause

The replay stops at the first entry dated after the time.

## The fix

It then looks through the rest of the log. If an entry there is dated more than 5 s before the time, the restore is
refused with both IDs, and the operator gives one. It cannot choose: clocks that were wrongly behind look the same.

## The test

`ArchiveTest.aTimeThatTheClocksPassedTwiceIsRefusedRatherThanDroppingWhatLiesBetween`. It failed without the fix.

## What it cost

A restore to a time reads all the later log that releases up to 0.2.0 wrote, and the refusal comes after the replay.
Since then [dates never fall](../ledger-time.md), so the first later date is the exact place.

## A failed try

The rest may be years of log, so 0.2.0 sampled it. That could miss a stretch of earlier dates that was under a sixteenth
as long as its distance from the restored point.
