# A folder that was made in advance gave a restored cluster terms below those of the cluster that it followed

Kind: wrong answer. State: fixed.

## Who found it

A model trying earlier leads on real nodes at a67a63e.

## How it showed

The old cluster had been through `recover`, which raises the term by thousands. The new one started below a lost
payment's ID, and after its own `recover` called that ID Invalid. At 9bd4e92 it still started 1,999 terms below.

## The cause

The first term was the time of `init`, or just above the backup's. Neither knows how far the old cluster went on.

## The fix

[Terms start at the millisecond of the restore](restores-share-their-ids.md). A cluster's terms grow far more slowly
than the clock: a `recover` is worth a second for each node.

## The test

`SetUpIT.eachRestoreStartsAboveTheTermsOfThoseBeforeItWheneverItsFolderWasMade`, by its folder `standby`. It failed
without the fix.
