# Giving up a hole hid every retired payment from searches

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on real nodes before release 0.6.0.

## How it showed

After `archive move --lost` on a quiet cluster, a search by reference no longer found a payment that the archive had. Release 0.5.0 does the same.

## The cause

The command and the retention wrote the same record. One whose number is that of a copy of the state means that the log before the copy was deleted, and a quiet cluster's last commit is just where its newest copy is.

## The fix

The command puts a zero before the number. Every release parses that as the same number, and none takes it for a copy's, as that comparison is of text. A mark in the record's content would have cost a request for each check, and 0.5.0 would not have heeded it.

## The test

`ArchiveMoveTest.givingUpWhatIsLackingIsNoRetentionThoughACopyOfTheStateIsAtThatPoint`.

## What it cost

Nothing. A record that an earlier release's command wrote at a copy's number still counts as a retention's.
