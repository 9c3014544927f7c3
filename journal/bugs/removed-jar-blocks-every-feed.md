# Taking an application's jar out stopped every bank's feed for good

Kind: crash or hang. State: fixed.

## Found by

A model testing the operator's tools at a67a63e.

## How it showed

A feed of all tables got `UNAVAILABLE` at the application's first write, on every node.

## Cause

Its tables stayed withheld.

## Fix

0.2.0 had mended it. Once no voter lists the jar, the log retires its tables, and only admins and auditors read them.

## How it was checked

The original case passes on real nodes.

## Test

`UpgradesTest.theTableOfARemovedApplicationIsStillKnownAndNoMemberReadsIt`, which is new. It checks what the feed asks
of the catalog, and not a feed.

## Cost

None beyond that of 0.2.0.
