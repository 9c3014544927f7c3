# What limits an overloaded cluster

**Decided:** a node that was overloaded stays full through a leader's stall or change. A busy node raises its core threads again and again. Admission is otherwise unchanged.
**Still holds:** yes.
**Superseded by:** nothing. It follows [an overload's fairness](overload-and-non-voters.md).

## The problem

Offered 190,000 a second on seven machines, one run committed 138,000 where release 0.4.0 committed 169,000. Followers left two cores idle while their writes waited 1 to 2 s, their collectors took up to 0.9 of a core, and small banks had a p99 of 8 s.
That looked like a fault in the followers' executors or in admission. **It was three other things.**

## The leader is the limit

The followers' own counts of their gates had been sampled in that run. On one with a calm host, writes waited 45% of their time for the leader's credit and 23% for the link to it.
The leader's sequencing thread ran or waited for a processor for over 90% of the time, in both releases.

| Offered | Build | Cores withheld from the leader | Committed |
| --- | --- | --- | --- |
| 190,000 | This one; the lead moved halfway | 3.2, then 0.7 | 138,000 |
| 190,000 | 0.4.0 | 0.9 | 169,000 |
| 220,000 | This one | 1.8 | 143,000 |
| 220,000 | 0.4.0 | 0.8 | 148,000 |
| 210,000 | This one | 0.1 | **192,000** |

So the rate follows the leader's host. No pair had like hosts, and these single runs do not rank the releases. But 0.4.0's followers were full at such rates, and the idle cores of this one's are what it has saved.

The rig has no such hosts. These runs were on a quiet 32-core machine, and the lead moved in none.

| Build | Its usual limit; offered | All commits | At the pace of the follower's banks | The lesser, over that limit |
| --- | --- | --- | --- | --- |
| This one, three runs | 195,000; 292,000 | 209,000, 216,000, 198,000 | 190,000, 207,000, 203,000 | **0.97, 1.06, 1.02** |
| 0.4.0, one run | 145,000; 217,000 | 184,000 | 124,000 | 0.85 |

The follower's cores were then 94% busy, and the stand-ins' 89%. The limits were given and not searched for: 195,000 held in two of the three runs.

### What did not help the leader

That thread waited for a processor for up to 44% of the time, with a core idle. I guessed that its helpers woke on its core. Five variants took turns of 2 s on a leader whose host withheld nothing.

| The sequencing thread | Thousands a second | It ran; waited, % |
| --- | --- | --- |
| As it was | 197 | 78; 15 |
| Pinned, with the node's other threads kept off its core | 188 | 79; 18 |
| Free, with the others kept off one core | 184 | 74; 22 |
| At nice -20 | 200 | 82; 10 |
| Its helpers at nice 0, which they already had | 190 | 76; 21 |

The first and the last row are the same variant, so no difference here counts.

**But the trial found a fault.** All those threads had nice 0, and [should have had -10](idle-class.md). A node raised them once, when it was first busy, which was during its start. Its founding then made them anew.
So every run on newly founded machines lacked that priority, and so did a node after a repair. They are now raised every 2 s while the node is busy.
A leader's `rerun` threads inherit that priority from the thread that starts them, although they run procedures. That is as it was on restarted nodes, and was not changed without a measurement under contention.

## A stall drew in the clients' backlog

| Writes queued on an eastern follower, at most | |
| --- | --- |
| Overloaded under a steady leader, in either release | 12,000 |
| Under a leader that stalled for over 100 ms | 102,000 |
| After its hand-over | 182,000, or 189 MB |

A node that misses its leader stops calling itself full, and grants much credit, so that [an election's backlog](election-backlog.md) keeps its order. Under an overload, clients hold far more than an election causes, and sent all of it.
The collector's share followed that queue. The new leader began with 100,000 writes of its own, and a follower on a bad host kept 96,000 until it refused them after 8 s.

A node that has been full for a second now stays so. A cap on the queue was the other option, and was not built: credit never falls, and a bank's many sessions have been granted tens of megabytes before any cap is reached.
Clients also took the overload's waits for the way to the new leader, and so no longer saw a queue. That estimate is now at most 250 ms, as at their start.

The rig's follower was then overloaded on one core, and its leader frozen for 250 ms. Its queue went from 7,000 writes to 27,000 and stayed there for 8 s. With the rule it stayed between 6,000 and 14,000. That is one run of each.

## The small banks' slowest writes are the operator's

The benchmark sends every bank's nettings, 4% of its writes, through one operator's client in each region, and counts them for the bank. In the east that identity is among the largest senders, and has a backlog like theirs.
So each small eastern bank's p99 is a large sender's wait. That fits release 0.4.0's run, where such banks had a median of about 100 ms and a p99 of 4 to 8 s, and western ones a p99 of 0.2 s.

| The rig's follower overloaded on one core; excess p50 and p99 in s, one run each | Its largest bank | Its middle small bank |
| --- | --- | --- |
| The reference mix | 4.3; 8.5 | 0.27; **5.9** |
| Without nettings | 5.7; 8.8 | 0.38; **1.0** |

So turns are fair among identities. A clearing house that sends everybody's nettings under one identity gets one bank's share of an overloaded node for them.

## What an overload costs a follower

These are shares of a follower's profile on seven machines, under an overload.

| Part | Share |
| --- | --- |
| The collector, with its barriers | 5 to 7% |
| The proposer's queue and gates | About 1% |
| Notes of slow writes | 0.6 to 0.8% |

None is worth a change.

**A node that is far shorter of cores than it believes does collapse.** That follower had one core, pools for eight and a heap of 2 GiB. Offered about 1.6 times its capacity, its banks got 0.4 to 0.6 of the first step's rate.
A dozen threads shared the core, so the drain got half of what it needed and the window grew to 380 MB. A major collection took 10 s, the heap filled with garbage, and threads stalled for memory some 80 times.
Fewer executors or a higher priority for the drain while the window fills might cure that. Neither was tried, since five cores do not show it.

## What stands in the way

On seven machines it is the leader's one sequencing thread, at 4 to 5 µs a transaction on a calm host. On the rig it is the follower's five cores. The executors' lock, their number and the gates were not the limit in any run.
