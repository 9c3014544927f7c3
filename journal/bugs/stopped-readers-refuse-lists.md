# Banks that stop reading have other banks' long lists refused

Kind: stall. State: open.

## Who found it

An independent tester (a model), on a real node, in a check of [an earlier fix](stopped-readers-shut-others-out.md).

## How it showed

180 banks each stalled a stream of events. Another bank's lists of 1,000 payments were all `OVERLOADED`, until the node ended those connections after 30 s. Lists of one call passed.

## The cause

A list reserves 256 bytes for each call from the budget that stalled feeds fill. A newcomer is sure of 128 KiB of it, which is 512 calls.

## Options

No fix was built. These were weighed:

| Option | Why not |
| --- | --- |
| Admit a list without room if its identity has nothing untaken | 180 banks that never read would hold 2.5 MB each past the budget |
| Keep a part of the budget that feeds cannot take | It should work against feeds, though not against stalled gets. It changes every feed's page size, and there was no time to test that |

## The test

`SharesTest.stoppedReadersLeaveRoomForTheReplyToAThousandCalls` is expected to fail.
