# A change of leader at the peak

**Decided:** clients sit an election out, and spread its backlog over the near nodes. A follower that is far behind invites no writes. Identities go on taking turns.
**Still holds:** in part. The aims after a silent leader, recovery in 1.5 s and no wait over 1 s, were not reached.
**Superseded by:** [an election's backlog, again](election-backlog.md), where clients write on through an election, and its backlog is served in order of arrival.

## The question

One 32-core machine cannot hold seven nodes at 90,000 writes a second. At 20,000 it can, but the nodes' compilers then take all its spare cores after a fault, so it cannot show what one node's 8 cores would do.
Only seven machines, with drivers on others, can answer these:

1. What do a silent leader, a hand-over, a planned restart and the loss of the largest region cost at that rate?
2. Does compiling every branch shorten those waits there, and what does it cost while nothing fails?

[The JVM's options](jvm-options.md) answers the second.

## The method

Machines and links were as in [the runs at the peak](peak-on-seven-machines.md), with 300,000 accounts. `bench steady` ran at 90,000 a second, and the first fault came after about 25 s of load.
A temporary patch had each node print what each gate held, and each driver where its clients wrote and why they resent, every 100 ms.
Balances and 1% of the payment rows were checked, and no run found a violation. Replicas were not compared.

Each figure is one run. Each round had other machines, whose hosts withheld up to 3.8 of a node's 8 cores. **The write path also got faster between the rounds,** so they do not show what one change gains.

| Fault | Round | Gap, ms | Longest wait, s | Backlog gone after, s |
| --- | --- | --- | --- | --- |
| The leader is frozen | 1 | 501 | 3.3, and 3.9 after its return | Not within the run |
| | 2, with the first four changes below | About 550 | 2.4 | About 2.7 |
| | 3, with all | 554 | 1.5 | 1.9 |
| The east is frozen | 1 | 503 | 10.6 | Never |
| | 2 | 687 | 2.6 | About 5 |
| | 3 | 492 | 2.0 | About 3 |
| A hand-over | 1 | 363 | 4.2 | About 8 |
| | 2 | 212 | 1.6 | About 5 |
| | 3 | 37 | 0.52 | About 1 |
| The leader is restarted | 1 | 102 | 0.46 | |
| | 2 | 80 | 0.41 | |

Where a row says "about", it was read off the timeline. After the east's loss `recovery_s` never came: with four nodes left, all must answer, and over 1% of commits stayed late.
The hand-overs of rounds 1 and 2 went to the machine that its host was starving. The east's losses and the restarts met processes that had been through a fault before.
Rounds 1 and 3 ran with less inlining. In round 1 all but the first row ran with every branch compiled. The rows of round 2 but its first, and the last hand-over, ran with the order of arrival that is described below.

## What the trace showed

| Finding | Change | Afterwards |
| --- | --- | --- |
| When the followers gave the leader up, the frozen leader alone still seemed to have one. Clients sent it 20,000 writes, and then all of those to the first follower with news | A client whose node is overdue and leaderless stays for 0.4 s. A leader that others have given up must first answer a ping | About 150 writes went there |
| Around an election all nodes refuse current reads, and each refusal moved the client's writes for a second | A refused read moves only reads | Shown in the client's model only |
| A node that was slower with its backlog, or with a ping, had its writes sent again: 15,000 in a second | Neither counts in the first second, and a ping gets 200 ms | About 1,000 were sent again |
| The old leader returned 8 s behind, and named a leader as soon as it had a lease. It drew 9,000 writes that it could only hold. The leader took it for a second neighbour, and left one follower with the whole east | A follower that is far behind names no leader | The longest wait after its return fell from 1.7 s to under 0.4 |
| Every client moved to its neighbour at the first overdue answer. So the largest banks' backlog, 30,000 writes, lay on the weaker node while the other was idle | While all near nodes are late, a write goes to the one that holds the fewest, and the client then goes home | Each eastern node got half of the writes in the gap |

## Turns, or order of arrival

With turns, a backlog falls on the largest bank, which waits until all others have been served. Nobody caused an election's backlog, so order of arrival should keep every wait near the gap.
It was built in `d1ebc8d3`, with wider credit for sessions meanwhile, since a write that waits in its client loses its place. The next commits took it out again.

| Longest wait less the gap, s | Turns | Order of arrival |
| --- | --- | --- |
| A frozen leader, round 2 | 1.9 | 1.8 |
| A frozen leader, round 3 | 0.97 | 0.84 |
| The frozen east, round 3 | 1.5 | 1.6 |

That is within the noise. A write that has left its client cannot go to whichever node is free first, and once 57,000 lay on one. It would also let a flood delay other banks after each election.

## What limits it now

Half a second's gap is 50,000 writes, and the first 0.2 s after it add 15,000 more, while code is interpreted. The cluster then commits 140,000 to 150,000 a second, so the rest takes over a second.
Recovery in 1.5 s needs about 170,000 from the first moment. In round 1 the leader's `core` thread allowed only 110,000.

The election itself takes 60 to 160 ms, where its two round trips need 40. The candidate and then the voters each replace their vote file, with two syncs. Doing both at once was not tried.

## Wrong guesses

- **"Discarded code is the limit."** It is on one machine, where seven compilers share the spare cores. On seven, the clients' choices and the spare capacity were.
- **"A rehearsal of the whole leader is needed."** It was not built once the trace showed the new leader at full speed 0.3 s after its election.

## Not run

A leader that is slow by link, disk or processor, and a restart of each node in turn, were not timed at this rate.
