# Feeds stayed on a silent node, and then all went to one

Kind: stall. State: fixed.

## Who found it

The drill on seven machines, with release 0.5.0. Its cause was found by reading the client, and [seen on one machine](../a-lost-region.md#in-turn-on-one-machine).

## How it showed

The leader's region went silent at 90,000 writes a second. Events were 22 s late at p99, and still 15 and 7 s late in the next two faults. None was lost.

## The cause

A client gives a silent node up within a tenth of a second, and sends its writes elsewhere. Its feeds took no notice. They waited for their own limit of 4 to 5 s without a byte, and a node keeps only about 2 s of the peak decoded. So every feed of the region had to read the log.

That wait counted as a refusal. A search that avoids any node did not ask the client's home, but took the first of the nearest followers, and a feed that has been refused stays for 30 s. So all went to the one central follower, which had just been given the east's writes too.

## The fix

A feed leaves a node that its client has given up for 200 ms, whatever its stay. A client with a feed pings that node after 500 ms without a byte, so this holds for one that sends nothing, such as a gateway that only passes events on.
A search goes to the usual node unless that is one of those that it avoids. [A lost region](../a-lost-region.md) says which node that is.

## The test

`FeedTest.aFeedLeavesASilentNodeBeforeOthersHaveDroppedItsPlaceThoughItsClientSendsNothing`, which never ended without the fix.

## What it cost

A client whose feed is quiet sends two pings a second. They replace a wake-up each second.

## Failed tries and wrong guesses

This was not the whole cause. With only this fix, events on seven machines were still 7.8 s late at p99. The rest is in [the largest banks' feeds](largest-feeds-lose-ground.md).

A program that reads events over HTTPS without the gateway still has only the heartbeats, which come every 2 s.
