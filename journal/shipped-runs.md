# Procedures run on the follower that forwards them

**Decided:** a follower runs a call, and the leader validates the run.
**Still holds:** yes.
**Superseded by:** [one write path](one-write-path.md), for how runs travel, where a backlog waits, and duplicates.

## The problem

An 8-core leader spent 53 µs on a transaction, and held 90,000 a second only with a tuned kernel and
nothing to spare ([market close](market-close.md)). About 14 µs of that was the executors: binding
JSON, running the procedure, and looking up the request ID and two cold balances. Meanwhile six
followers had the same state and idle cores, and already carried every write to the leader.

Tuning the executors had stopped paying ([the cost of a transaction](executor-cost.md)): what was
left was cache misses, which have to happen somewhere. They need not happen on the leader.

## Why it is safe

The sequencer never trusted a run. It checks each one against the window, from the run's version to
the head. A follower's version is an earlier version of the same log if it is of the leader's term, so
its run is only a run that took a little longer. Adds do not depend on the balance at all: the
follower fetches it, and the sequencer prefers whatever the window holds since.

Three things did depend on where a procedure ran:

| What | Rule |
| --- | --- |
| Refusals and duplicate answers, which are given under the lease | A follower gives none. It forwards the request, and the leader runs it |
| The code, which differs during an upgrade | A run carries a fingerprint of the jars' entries. The leader sends back a run by other code |
| `tx.now()` and the age of a request ID | The leader sends back a run dated over 2 s from its own clock |

The simulator delivers runs made on any node, deposed leaders included, up to 1.9 s later.

## Choices

**What the leader needs to run it again.** Always sending the request with the run would nearly double
the leader's inbound bytes. Never sending it would cost a loser a second trip, 64 ms from the west.
A run that read nothing cannot lose, and that is three payments in four. So the request travels only
with a run that read something.

**Where a backlog waits.** A run that queues at the leader grows older than the window, is sent back,
and then costs the leader a whole execution: a backlog that feeds itself. A follower therefore keeps at
most 8,192 requests unanswered, and the rest wait in its fair queue, not yet run. The window keeps
four drained generations instead of two.

**Fairness.** A shipped run goes from the event loop straight to the sequencer's queue only while that
is short and its member's lane is empty. Otherwise it takes its turn like any request.

**Ranges** are not shipped. The leader checks a range against the window on an executor, so that the
core thread need not, and for a far follower's run that check would cover thousands of writes.

## Result

Seven 8-core machines with their own kernel settings (BBR, no huge pages for the heap), a million
accounts, 90,000 a second. One run each; the second was `bench steady --seconds 40`, without an audit.

| Commit | Held | Excess p50 / p99, ms | Leader, µs | Busiest follower, µs |
| --- | --- | --- | --- | --- |
| `cb09ee4`, the leader runs all | No: 86,836/s | 40 / 25,100 | 53 in tuned runs | 32 |
| `db80feb`, followers run | Yes | 21 / 52 | 40 | 36 |

The leader's executors fell to 0.4% of its profile. It also answers an older worry: a new leader no
longer compiles the procedures, or warms its cache of balances, while it works off a backlog.

## The executors' priority

Executors ran at nice 7, so that a leader would not take in more than it could drain. On followers that
put them behind every compiler thread, on the path of each write. Four runs of seven nodes on one machine
at `023abab` had waits of 4 to 12 s while warming up, on a host that also withheld CPU. Since `56cd35b` they
have normal priority, and three such runs at `204fe05` had a p99 of at most 0.4 s then. The change was
not measured alone.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [transactions.md](../docs/transactions.md), "Where a procedure runs":

- A call runs first on the node that received it. The leader runs it itself if something that it read has changed, or its deadline has passed; if it scanned, used an index, failed, took over 250 ms, or found its request ID still Pending; if its arguments are over 8 KiB, or its run over 32 KiB; if the follower lacks the active version of the application; if the nodes' releases differ, or their wall clocks by 2 s, which costs a round trip; or if, twice, the follower's version had left the leader's window, which costs two.
