# `restore --to TIME` gave an earlier restore's state, if that had gone into a folder made in advance

Kind: wrong answer. State: fixed.

## Who found it

A model testing the operator's tools at b58e6aa.

## How it showed

A first restore into a standby folder went back too far. A second, to a later time, exited 0 with the first one's state,
and lacked five Committed writes that the archive had.

## The cause

It took the newest incarnation whose number was not after the time. That number is the time of `init`.

## The fix

It goes by the term of the incarnation's mark, which is the time of its restore.

## The test

`ArchiveTest.aTimeBeforeAStandbyWasRestoredIsOneOfTheClusterThatItFollowed`. It failed without the fix.
