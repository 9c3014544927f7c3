# The gateway told of a commit before its head was on disk

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on release 0.5.0.

## How it showed

A read showed an incoming payment as committed. The gateway was killed, and the only node booted from an older image. The restarted gateway then showed the older balance, with no error.
A bank's own payment met the same end when another process held the lock of the heads' file.

## The cause

Only replies that name a Committed ID waited for the save. Reads, receipts, errors and bare cursors were left to a timer.
The wait also ended after a second, whatever the disk did, on the reasoning that an outcome is true in any case. That finished wait was then handed to every later reply while the save was stuck.

## The fix

Every answer waits for a save that began after it arrived, except an error that only says to try again. A save does nothing if the heads have not moved.
If it fails, or outlasts the gateway's timeout, the answer is withheld: a write gets `UNKNOWN`, a read `UNAVAILABLE`, and the gateway prints one warning.

A longer list of the replies that tell of a commit was the other option. A conflict, an absent key and a failed procedure all do, so the list of those that do not is the short one.

## The tests

`SavedHeadsTest`, with a disk that fails and one that hangs.

## What it cost

On a cluster that commits, a read now waits for up to two saves, as a write did already. A gateway whose disk fails stops answering, where it used to go on unprotected.
