# A resent act overwrote its row of the audit trail

Kind: a changed row. State: fixed.

## Who found it

An independent tester (a model), on real nodes before release 0.6.0.

## How it showed

While nodes paused in turn, one row was Committed twice, by two nodes and with different contents.

## The cause

The attempts of a resent act share a key. Each node looked for the row in its own committed state, and then wrote blindly.

## The fix

A server's write reads each key of the trail within its transaction, and leaves a row that is there. A condition in the request would have been a new format, and one conflict would have failed the other rows of the batch.

## The test

`ConflictsTest.ofTwoNodesThatWriteTheRowOfOneActTheFirstWins`.

## What it cost

One read for each such row. A node of 0.5.0 that runs the write still writes blindly.
