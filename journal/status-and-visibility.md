# Status and visibility, beside CCF's

**Decided:** only a leader under its lease says Pending, and only a node with a lease shows uncommitted writes.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

A status must never go back, and Invalid writes must never be visible again anywhere.
CCF, whose design we start from, keeps neither promise. On a seven-node CCF 6.0.28 cluster, a
cut-off primary went on returning a write for the whole 25 s cut, after the new primary had called
it Invalid (3 of 3 trials), and backups said Pending in 199 of 200 first answers after the primary
had said Committed. Its documented transitions include Pending to Unknown.

Both faults have one cause: a node answers from its own log, and its own log cannot tell it what
someone else has already been told.

## The rules we chose

| Question | CCF | Tidemark |
| --- | --- | --- |
| Who says Committed or Invalid? | Any node, from watermark and term history | The same |
| Who says Pending? | Any node that holds the entry | Only the leader, under its lease; others ask it |
| A node that cannot tell | `Unknown`, a fourth status | An error |
| Who shows uncommitted writes? | Any node, also when cut off | Only a node with a lease |
| A read's status | The ID of the state it saw | `committed: true` or `false` ("not known here") |
| A waiter far past the new watermark | Wakes when the watermark gets there, which on an idle cluster is never | Wakes at the new leader's first commit |

## How the code makes them hold

**Publish, then speak.** Requests are answered on many threads, and asking the core thread about
each would put every status poll on the write path. So the core publishes an immutable `Standing`
once a step, and other threads decide from it. That has a race which is easy to miss: the core tells
a follower (or a client) about a commit, the follower says Committed, and a thread on the leader
says Pending from the older standing. All messages and replies of a step are therefore held in an
outbox until that step's standing is published. The same order covers "not yet issued" and the end
of a lease at a handover.

**Standing first, clock second.** A lease that holds at the later reading held at the earlier one,
so a pause anywhere in the request costs at most an error.

**One question for all polls.** The first plan was to forward each status request to the leader.
Instead a follower asks "where do you stand?", at most once a millisecond, and applies the answer to
every poll that was waiting when it asked. Linearizable reads use the same message with a stronger
proof. The leader's cost does not depend on the number of polls.

**Waiters are ordered by (term, seqno), not by seqno.** In that order the final IDs are always a
prefix, so a new term's first commit wakes everything older, with no special case for rollback.

**Undone is not Invalid.** A truncated entry can be restored by a later leader. The store's "this
version was rolled back" therefore never reaches a client as Invalid unless the watermark says so.
It also means that a node which has just truncated cannot serve a current read from its committed
state, although nothing in its window is uncommitted: the write that it acknowledged a moment ago
may yet commit. `Standing.newest` exists for that case.

**The store trails the log.** Consensus knows nothing of the window. A separate applier feeds it, so
a full window or a long replay delays reads on that node but never a vote. The cost is one more
rule: a leader whose window does not hold the whole log has no lease.

**The engine never passes the node's own disk.** A follower can learn that an entry is committed
before it has synced it. If the engine flushed that entry and power failed, the log would not
contain the engine's position, and the term history for it would be gone. Only the minimum of the
watermark and the durable position is drained.

## What it costs

- A cut-off node refuses current reads after at most one lease (400 ms), if it holds anything
  uncommitted. Committed reads and final statuses go on.
- Pending from a follower takes a round trip to the leader.
- A restarted node serves nothing until it has heard a leader in office. Serving committed reads from
  its disk would be correct, but its watermark would be seen to fall.

## A watermark that fell

A node that was repairing itself showed the watermark 0.0 in `/v1/status`. That alone breaks no promise:
the figure is a lower bound, `confirmed` is false beside it, and such a node refuses every read and status
question. It stays, because it is how an operator follows a catch-up.

The claim behind it was that a *serving* node's watermark never falls, and nothing checked that. Once the
simulator did, 9 of 3,000 seeds failed at `b026774`. A follower can know that an entry is committed before
it has synced it. Killed then, it resumed from its witness, and waited only for the leader's watermark *as
far as its own log reached*, so its committed reads stepped back. It now waits for all that the leader
announces. A follower that was down for long therefore also stays out of service until it has caught up.

## Rejected

- **The lease as a range** ("covers up to seqno n") on followers. The first version of `Standing` had
  it. Consensus grants a follower's lease only once its whole log matches the leader's, which made
  the field equal to `applied`, and it went.
- **Consensus and sequencing on two threads.** The leader's own entries (first entry, boot entries)
  need sequence numbers, and a batch sealed while the node is deposed needs undoing, so both threads
  would have had to agree on the log's end. One thread with bounded steps has neither problem and
  replays in the simulator.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [consensus.md](../docs/internals/consensus.md), "Leases":

- Each node compares the others' clocks with its own over 4 to 8 s. If a follower's is proved to be over 2.5% off the leader's, that shortens both kinds to fit.
  A member that is new or has rebooted counts as being as far off as the worst, until it has been measured.
- A lease also ends by the wall clock, if that has counted more than the monotonic one. A wall clock that steps forward costs its node the lease until the next heartbeat has been answered.

So no leader can be elected, and nothing can turn Invalid, while a lease runs. Linearizable reads, and polls of an ID that is not final,
do not rely on clocks: they share the next heartbeat round, which is sent within 1 ms. Nor does the resend of a Pending write, which waits for the final status.
