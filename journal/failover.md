# The tail after a change of leader

**Decided:** followers rehearse the leader's code on a scratch store, and clients keep their backlog off a saturated node. The compiler's flags against deoptimisation are off.
**Still holds:** yes.
**Superseded by:** [a later trace](change-of-leader.md), for the rehearsal's reach and for a leader with one neighbour.

## The problem

A frozen leader at 90,000 writes a second costs a gap of half a second, but the backlog took 7 s or more
to clear, and some writes waited 13 s.

## The cause

The suspects were cold code, credit that starts small, request IDs read from disk, and clients that move
or resend. We recorded each thread's processor time twice a second, the JVM's compiler events, and why
each waiting write did not start.

| Suspect | Finding |
| --- | --- |
| Deoptimisation | **Yes, on every node.** The successor discarded 165 compiled methods and a follower 133. Most had met a branch that is taken only without a leader, such as a lease that has run out. The compiler then used up to 2.5 of 8 cores for 2 s |
| Cold code on the successor | **Yes.** It applied 18,000, 51,000 and 82,000 writes a second in its first three half seconds. One that had led before did 47,000, 69,000 and 103,000 |
| Spare executors | **Yes, and for longest.** On busy cores a run that loses its core looks like one that waits for the disk. So 5 to 22 executors woke, and the niced ones lost their cores in mid-run. A follower with full credit started 20,000 writes a second, and 42,000 in moments with few spares |
| Credit | Zero for the first 0.6 s, but only because the cold leader had a queue |
| Stale runs; lost races | None; a few in a thousand |
| Resends | Up to a tenth of one follower's writes, once it was seconds behind: an effect and not the cause |

## A warm successor

| Option | Why or why not |
| --- | --- |
| Followers validate as the leader does | The log has no read sets, and it would cost every follower the leader's 6 µs for each write |
| Compiled ahead | Java 25 keeps profiles but no code, and the profiles would be of a training's traffic |
| A scratch cluster at the start | It has not the application's traffic, and takes CPU just when a restarted node needs it |
| **Rehearsal of the node's own proposals** | A run carries all that it read, so a scratch store needs no rows. It takes 50,000 writes once, and then a few hundred every 2 s |

A follower that has just caught up on heavy traffic has rehearsed nothing, so a hand-over waits 3.2 s for
it. That is a time and not a report of warmth, which would need a field in each acknowledgement.

## The compiler's flags

`-XX:PerMethodTrapLimit=0` took the discarded methods from 165 to 38 on the successor, and from 133 to 13
on a follower. Half of the rest were speculation on types. But it also costs loops their hoisted checks:
the drain and flush threads took 3 to 20% more in two pairs of runs, up to 4% of a node. The store's own
benchmark was 14% slower. That is paid
all day, so the flags were the default only from `27aa05aa` until the runs below.

## Where the backlog waits

When the leader's neighbour succeeds it, one follower is left for the largest region: 50,000 writes a
second, where it can do 25,000 to 45,000. Each session held 256 KB of credit, so that node gathered
30,000 writes. It serves banks in turn, so the largest banks' writes waited there for 9 s, while their
newer ones went through other regions in 100 ms.

| Option | Why or why not |
| --- | --- |
| Less credit for sessions | A total cannot be taken back, and less would slow a burst on a healthy node |
| Move the client's home | All clients move together, and the near node then idles |
| Send wherever the oldest write is youngest | When the whole cluster is slow, clients would try every node in turn |
| **No room on a node that says it is saturated, while the session's writes are 50 ms late** | Only heavy banks are late, so only they leave. What finds no room stays in the client, in order |

A detour starts with 8 writes, grows by half each round trip, and starts again when that node is
saturated. Without that, `bench surge` put 160 sessions' credit on the other regions' nodes at once.

## Measured

Seven 8-core machines, 90,000 writes a second, the leader frozen, in single runs. The machines differ
between rows unless one says otherwise, and they held only 105,000 to 125,000 a second.

| Code | Gap, ms | Longest wait, s | Backlog gone, s |
| --- | --- | --- | --- |
| Before | 526 | 13.4 | Not in 25 |
| With the compiler's flags, on the same machines | 448 | 16.9 | Not in 25 |
| 0.1.0 | 610 | 10.8 | Not in 12 |
| The flags and a rehearsal that did nothing, on the same machines | 469 to 488 | 7.4 to 7.8 | Not in 12 |
| A real rehearsal, spare executors only for runs that block, and the client's rule | 352 | 2.9 | About 4 |
| The same with the flags, on the same machines | 404 | 2.5 | About 4 |
| With the gradual detour too, and no flags | 326 | 8.1 | Not in 10 |

The changes were not timed one by one, so whether the detour or the machines made the last row worse
is not known. Half a second's gap is 45,000 writes, and a slow
first half second adds 30,000. With 25,000 a second to spare, that takes 3 s to clear. So much of what is left is
capacity: the leader's core thread is at 80 to 90% throughout.

## Other hiccups

| Run | Result |
| --- | --- |
| Hand-overs and restarts at 90,000 a second, before the executors and the client were mended | Gaps of at most 271 ms, but waits of seconds throughout. A hand-over to a node restarted 12 s before timed out, as it was still catching up |
| `bench surge`, before the gradual detour | Not recovered in 15 s; a longest wait of 17.7 s; other banks' p99 2.2 s. The detour's effect on it has not been measured |
| `drill rollback`, seven nodes on 32 quiet cores | 41,000 to 75,000 versions undone in 0.5 to 49 ms |
| 60,000 Pending handles of one client, on a busy machine and so only a hint | The first was told Invalid 36 to 44 ms after the truncation, and the last 130 to 164. The drill does not measure this |
| `drill grey` at 40,000 a second, on the 32 cores | 95.2% done within 5 s, and a longest wait of 13.7 s, with no violation |

## Wrong guesses

- **"It is the compiler."** It was the first thing that showed, and it is real. But without it the
  longest wait was no shorter, as the executors and the queue on one follower lasted far longer.
- **The first rehearsal rehearsed losing.** Its scratch window began at the head, so every run was too
  old to validate. Its test made its runs at the head. A counter of lost races on the followers showed it.
- **"The leader can take what the followers cannot."** After a failover it is the limit itself. It now
  gets writes only in a cluster with no farther follower.
- **A node that was stopping won an election,** as closing its ports took 4 s while consensus ran on.
  That cost a second election. It now stands aside first.
