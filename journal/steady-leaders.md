# Leaders on hosts that withhold time

**Decided:** members compare their pauses over four seconds. A leader leaves only for one that has been paused for a third as long, and of two neighbours the steadier stands first.
**Still holds:** only for elections.
**Superseded by:** [one estimate](one-estimate-of-the-wait.md), for when the lead moves.

## The problem

On seven virtual machines, the hosts withheld up to half of the time, machine by machine and changing within seconds. The lead moved five times in half an hour for "its own processor is slow".
The kernel's count of stolen time, sampled every 2 s, shows what each move was worth.

| Share stolen from the leader; from its successor | The cluster | Verdict |
| --- | --- | --- |
| 0.15, rising to 0.30; 0.02 | At 40,000 writes a second | A gain, though that phase's excess p99 was 297 ms |
| 0.43; 0.30 | Idle | None |
| 0.33; 0.22, 8 s later | Idle | None |
| 0.21; 0.02 | Importing | A gain |
| 0.33; 0.01 | Importing | A gain |

**So the first guess, that the import had moved the lead, was wrong.** The bad moves came from comparing 0.16 s of the leader with 0.4 s of the others: where every host is noisy, somebody is always having a good moment.
An election knew nothing of this at all. When the leader was frozen, a machine that had just lost 0.15 of its time won over a neighbour that had lost 0.05, and then lost 0.3 while the backlog drained.

## The measure

The node's own watch sees only pauses of over 4 ms. These are about 2,000 samples of it against the kernel's count:

| Stolen | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 | 0.6 |
| --- | --- | --- | --- | --- | --- | --- |
| Paused, median | 0.01 | 0.04 | 0.08 | 0.18 | 0.27 | 0.43 |
| Its 10th and 90th percentiles | 0; 0.03 | 0.01; 0.09 | 0.05; 0.16 | 0.12; 0.29 | 0.23; 0.36 | 0.41; 0.43 |

It reads low, but in the right order, and it also sees quotas and freezes. So no second measure was added.

## The rules

Each member tells the others its paused share of the last four seconds. A node of 0.4.0 tells none, and counts as steady.

- A leader that is kept from running leaves only for a member with under a third of its own share. A farther member must be steadier still, by 0.05 for the next region on the reference links.
  Beside calm machines that costs a starved leader nothing, since 0.1 s of pauses is a share of 0.025.
- Once a starvation has lasted 0.4 s, which is about what a hand-over costs, its own share counts in place of the four seconds'. The first version lacked this, and kept a starved leader for 3 s beside hosts with a share of 0.12.
- A share adds 40 ms times itself to a member's distance. That orders neighbours, and puts only a member that loses half of its time behind the next region.
- A leader with a share over 0.08 for 2 s goes to such a neighbour. No leader goes to a nearer region's member with that share, unless its own is higher.

The last rule's mark was chosen by replaying those 29 minutes of stolen time, for every three of the seven machines as a region and each of them as its first leader.

| The leader leaves at a stolen share of | Its mean share | Time above 0.2 | Moves in ten minutes |
| --- | --- | --- | --- |
| Never | 0.100 | 17% | 0 |
| **0.3** | 0.075 | 9% | 1.4 |
| 0.2 | 0.062 | 7% | 2.4 |
| 0.1 | 0.067 | 9% | 3.7 |

A move delays about a second's writes, which is near 1% of two minutes. So the mark with the fewest moves was taken. A memory of 10 s gave 0.079 and 1.0 moves.

## Tests

`SteadyLeadTest` plays bursts on all hosts, a shaky leader, a shaky successor, an import, an overload and two equally near regions.
The first three fail with the earlier rules. The others fail when a leader forgets that an engine was behind, and moves for no gain in distance.
