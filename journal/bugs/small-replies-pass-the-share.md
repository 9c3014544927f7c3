# One bank's small replies passed its share, and ran a node out of memory

Kind: crash. State: fixed.

## Who found it

An independent tester (a model), on a real node with 3 GiB of heap, just after [the new admission](../admitting-memory.md) had landed.

## How it showed

One bank sent 8,000 gets of a 31,000-byte value on each of 100 sessions, and did not read. The node counted 2,671 MiB against a share of 128 MiB, and died. 0.5.0 held at 151 MiB.
Over HTTP/2 the bank reached 389 MiB, as on 0.5.0, and every other bank's lists were refused. With 34,000 bytes neither happened.

## The cause

A reply under 32 KiB was counted only once the event loop ran it. While the loop handed out a message's requests, the readers answered them, and saw a connection with nothing untaken.
Commit a403aa27 had rightly dropped the test of the whole identity from reads, which had hidden this on sessions.

## The fix

A read's reply counts from when it is made, whatever its size, and on its connection as well as in the budget. So the readers' own test, `fillTheShare`, sees it.

Refusing every small reply of a full identity would be simpler, but would refuse the reads of its healthy connections too.

## The test

`StalledConnectionTest.smallRepliesCountWhileTheyWaitForTheLoop`.

## What it cost

Six atomic additions for each read that leaves the loop, which were not timed. Small results of writes are not counted on their way, as before.
Each further connection of a full identity still gets 32 KiB, and the replies that the readers are making at that moment.
