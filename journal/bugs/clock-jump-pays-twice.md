# After a leader's wall clock had jumped ahead, a resend paid twice, and nothing expired any more

Kind: wrong answer. State: fixed.

## Found by

A model testing release 0.1.0.

## How it showed

With the leader two days ahead for 16 minutes, a resend was paid again. After a jump of 5 s, a backup from a follower
lacked live request IDs. Afterwards neither IDs nor history were reclaimed.

## Cause

Each node expired request IDs by the times in the log, which were one leader's.

## Fix

0.2.0 had mended it. Nodes go by a majority's clocks, an undated ID is never forgotten, and a dated one is refused once
a committed horizon has passed it.

## How it was checked

On three real nodes with the leader two days ahead for 5 s, the resend was a duplicate. I did not repeat the run of 16
minutes, or the backup.

## Test

`PeriodsTest`, `MajorityClockTest`, `ResendsTest.aDatedIdIsRefusedOnceForgottenWhateverTheClockSaysThen`.

## Cost

None beyond that of 0.2.0.
