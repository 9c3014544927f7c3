# Replacing every disk lost the log that the archive lacked

Kind: loss of log. State: fixed.

## Who found it

An independent tester (a model), before release 0.5.0, which listed it as a known issue.

## How it showed

Each node got an empty disk in turn while the archive was down. No restore could then end within the outage, and feeds across it got `TOO_OLD`.

## The cause

Installing a copy of a peer's state begins the log at that copy. Only the disks that had never been replaced kept the earlier entries.

## The fix

Before the install, the node fetches what its source has yet to see archived. `CarriedLog` keeps it, gives it to the archiver and to the next copy, and deletes it once the archive has it. [The design](../the-archives-reach.md#the-log-that-travels-with-a-state) has the other options.

## The test

`UnarchivedLogTest.theArchiveGetsWhatItMissedThoughEveryDiskWasReplaced`, which was expected to fail. `CarriedLogTest` and `TransfersTest` have interruptions, other histories and large entries.

## What it cost

During an outage a copy takes longer by that log, and needs the room that it takes on the other nodes. A source of release 0.5.0 gives none.
