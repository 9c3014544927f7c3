# Our own consensus core

**Decided:** Raft is written here without a library, because leases and rejoining need its insides.
**Still holds:** yes.
**Superseded by:** [the log decides who counts](members-in-the-log.md), for the fixed set of voters.

## The problem

The leader applies a transaction before replicating it, and must undo it exactly. Three things that
the contract asks for sit inside the protocol rather than on top of it:

- A follower may show uncommitted state only under a lease that it gets from the leader.
- A node with an old disk must not vote or count, which changes how every majority is counted.
- A leader may hand over early only once all its IDs are Committed.

Raft libraries apply after commit and keep their votes and counting private. No library was built
against or measured; this was decided from what the contract needs. The core is about 3,500 lines with
its codec (`edb4a96`), and has no threads or I/O, so the simulator runs the shipped code.

## Where it departs from Raft, and why

| Choice | Instead of | Why |
| --- | --- | --- |
| A follower aligns once, from a heartbeat | A previous-entry check in every append | Appends are the same for all followers, so they are encoded once and can be striped or relayed. A follower's whole log is then its matched prefix, so its lease is one number |
| Acknowledgements carry the whole state | A reply to each append | Only the latest matters, so there are no stale rejections to mishandle |
| Resend when a later heartbeat was answered and the entry still has not come | A timer | A paused or distant follower causes no resend, and neither does reordering |
| The core holds a message back until its cause is durable | A documented order for the host to keep | The host cannot get it wrong |
| The core reads the injected clock itself | The host passes `now` | A time read before a message was dequeued would date a promise too early |
| Members stand in order of distance | Random timeouts | The first candidate is usually alone, and already in the right region |

## Timing

The lease is 400 ms. It must cover a 200 ms pause, a 40 ms heartbeat gap and a 64 ms round trip, and
everything above that is added to each failover. Other values were not measured.

Simulated time from the fault to the next Committed write: seven voters, reference links, 200 seeds
each, at `a43aa98`. It leaves out the client finding the new leader.

| Fault | Least | Median | Worst |
| --- | --- | --- | --- |
| The leader goes silent | 468 ms | 514 ms | 626 ms |
| The same at 1% loss | 475 ms | 521 ms | 670 ms |
| All of east is lost | 715 ms | 752 ms | 880 ms |
| A transfer within east | 65 ms | 85 ms | 182 ms |

Losing east can pass 800 ms: central waits out two dead members' turns, and then needs three round
trips to west. `ElectionTest` runs 60 s at 1% loss with a 200 ms pause every second, with no election.

## Placement

The round trip to the nearest majority does not separate east from central: both are 20 ms. The mean
round trip would pick central (26 against 28 ms), though half the banks are in east. Adding up the round
trips to the nearest majority gives east 40, central 60 and west 144 ms. East led in 200 of 200 starts.

## Messages under load

Each control message costs the leader a system call and a wake-up. At first every follower acknowledged
every sync, and the watermark got a heartbeat round every 5 ms. Now appends carry the watermark, and the
four followers that no commit waits for acknowledge at most every 4 ms. Simulated, seven voters, 1,000
writes a second, one seed; the effect on real CPU time was not measured.

| | Acknowledgements/s | Heartbeats/s | Median wait |
| --- | --- | --- | --- |
| Before (`673d2d1`) | 2,744 | 871 | 23.9 ms |
| After | 1,313 | 148 | 23.6 ms |

## Wrong guesses

- A leader whose watermark moves at all was to be left alone, so that a throttled one can run far
  ahead. It then kept a healthy majority waiting indefinitely. It now goes when an entry is 20 s old.
- Stepping down was thought to be enough then. In `drill rollback`, the three east nodes passed
  leadership among themselves for 40 s, because they rank first and have the longest logs. Members that
  hold a backlog more than 5 s old now stand aside.
- Three seconds of round trips were thought to be enough to filter out load. On separate machines a
  busy leader's own round trips rose, and it twice handed over to a neighbour. Minima now span minutes,
  and leadership never moves to a member within 5 ms.
- A trial vote was thought to cost nothing. One from a member with a full disk starved an election.
- A stalled disk was thought to show in the log. The engine can stall alone.

[simulator-findings.md](simulator-findings.md) has the details.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [consensus.md](../docs/internals/consensus.md), "Roles":

- `roll-call`: is unconfirmed, hears no leader, and asks all members. `status` shows the role of any node that is not yet [confirmed](../docs/internals/consensus.md#rejoining) as `unconfirmed`.
- `waiting`: knows no leader, votes, and stands at its turn.
- `candidate`: asks for pre-votes and then for votes, for up to 300 ms each. A vote that a slow disk sends later still counts.
- `leader`: appends, commits and grants leases.
- `follower`: takes one leader's log, until that is silent for 410 ms.
