# Judging a run by what its clients saw

**Decided:** a run is judged by replaying the Committed IDs in order, with no search for an order.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

The simulator checks the protocol, but not the threads, sockets and interfaces around it. A second
check had to be independent of the code under test, and able to see the faults that matter here: a
cut-off leader showing an Invalid write, and a follower saying Pending after Committed.

## Decisions

**No search for an order.** General checkers such as Knossos and Elle must infer the order of
transactions. Here every transaction has an ID and every read names its version, so the checker
replays the Committed transactions in ID order and compares each read with the result. That is
linear, and it is exact: a read is wrong if one row or version differs.

**Probes beside the load, not a record of the load.** At 40,000 writes a second a full record is
gigabytes, and the client library hides what matters by retrying elsewhere. So a few thousand plain
calls a second are recorded, each tied to one node. The banks' traffic keeps its own check of the
books, and adds its highest Committed ID of each term to the record.

**Implied answers count.** Promise 3 starts when *any* node reports an ID Invalid, and a probe seldom
asks at just that moment. But once a later term's commit has been reported, that node would have said
so. The checker takes the earliest such moment.

**The record is closed by asking.** After healing, each node is asked for the boundary between
Committed and Invalid in each term, before anything more is written. Then every request of unknown
outcome is sent again. Requests that were only refused or Invalid are not, so that an effect of
theirs would show.

## Can it fail?

Eight bugs were planted, one at a time, in a copy of the built server, and a short drill was run on
each at 500 writes a second with seed 1 (`485629f`). The switches were never in the source.

| Planted bug | Drill | Caught as |
| --- | --- | --- |
| A serving node always has a lease | `failover` | 93 reads that show what was Invalid |
| The leader's quorum is one short | `no-majority` | 143 commits without a majority |
| Every started node is confirmed | `old-disk` | 3 lost commits, and over 100,000 wrong reads |
| A follower says Pending from its own log | `failover` | 54 times Pending after Committed |
| A linearizable read is a committed one | `failover` | 86 stale reads |
| `after` is ignored | `failover` | 18 silent steps back |
| Ranges are not validated | `failover` | **Not at first.** Then 5 phantoms |
| Two attempts in flight are not compared | `failover` | At first only by the banks' own check. Then 164 times by the probes too |

The last two act only in the moment between running a transaction and giving it its ID, and probes
that take turns almost never met there. They now also send rivals in the same instant (`ae4c765`).

## What it cannot see

- A version that was undone is only checked against the writes that clients knew of, since nobody
  can list what else it held.
- It samples time, about every 10 ms on each node. A lease that is a millisecond too long needs the
  simulator.
- Backups are not probed.
