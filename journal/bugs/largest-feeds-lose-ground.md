# The largest banks' feeds lost ground on a busy node

Kind: stall. State: fixed.

## Who found it

A trace of a lost region on seven machines, at 90,000 writes a second, after [feeds had learned to leave a silent node](feeds-stay-on-a-silent-node.md).

## How it showed

Events were 7.8 s late at p99. Each node's list of its readers showed that only two of the 180 feeds were late, those of the two largest banks. They fell behind for 20 s, on one node after another.
The number of feeds on one central node went from 77 to 5, 65 and 100 within five seconds.

## The causes

1. **All feeds took turns, and a page ends at 1 MiB.** That is about 4,400 transactions for the largest bank, or 50 ms of the peak. Once a round of all feeds takes longer, the small ones only get fuller pages, but that bank falls behind in every round. After 2 s it has lost the shared tail, and costs more.
2. **Feeds followed their clients' writes from node to node,** after as little as 250 ms. In an overload writes move all the time. Each move throws away the pages on their way, and costs two round trips.

## The fix

Every other turn goes to the rearmost feed, as it did already among those that read the log. A feed that shows everything has only its own turns, so an auditor cannot take the members'.

A feed moves only once its client has preferred other nodes for 2 s without a break. It goes at once if its node is lost, or lags by half a second more.

## The tests

`FeedTurnsTest`, and `FeedSeatsTest.feedsStayWhileTheirWritesGoFromNodeToNodeButLeaveOneThatIsFarBehind`. Without the fix, the 60 feeds of the second moved 1,170 times in 8 s.

On one real node, `bench steady --full --rate 12000 --largest-bank 50 --message-bytes 1000` gives that bank as many bytes as it has at the peak. The feeds' threads were then confined to one core, beside some busy loops, for the 10 s that were measured. The runs were in turn.

| Busy loops | An event's delay at p50; p99 with turns, s | With the rearmost first |
| --- | --- | --- |
| 2 | 0.05; 2.5 | 0.04; 0.12 |
| 4 | 0.9; 9.5 | 1.2; 1.9 |
| 4 | 1.5; 10.2 | **3.6;** 5.5 |

In the first row the node with turns was late from its warm-up, so that row says little.

## What it cost

Where the threads cannot make all events in time, as in the last row, all banks are now late together. Before, the largest bore nearly all of it.

A feed stays on a node that is only somewhat slow for 2 s, where it stayed for a quarter of a second.

## Failed tries and wrong guesses

The rig had once shown events 4.3 s late at 130,000 a second, where a page holds 34 ms. The first cause fits that, but the run was not repeated.

[A lost region](../a-lost-region.md#feeds-that-read-the-log) has two changes to feeds that read the log, which gained too little.
