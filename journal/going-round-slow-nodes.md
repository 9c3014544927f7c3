# Going round a slow node

**Decided:** a client compares nodes by one measure, the time to commit a write and show it. A leader hands over when its process is kept from running, and not when it is busy.
**Still holds:** yes.
**Superseded by:** [one estimate](one-estimate-of-the-wait.md), for when the lead moves. [Recovery](recovery-by-tenths.md) and [non-voters](overload-and-non-voters.md) have since been measured. Clients now also [drift back, and spread an election's backlog](spreading-a-backlog.md).

## The problem

On seven machines, a host that withheld three cores of a follower made events 7.5 s late at p99, and a leader in that state kept the lead.
[A starved node on one machine](starved-nodes.md) shows the same. In 0.4.0:

- A feed left its node only if that fell silent, or could not move it at all. A node that was slow but moving kept its feeds.
- A client compared nodes by their use of the processor. A starved node uses little, and so looked the least busy.
- A leader counted as short of a processor if its steps were 60 ms apart. Pauses of 20 ms never showed, and long steps under an overload did.

## The client's measure

A node's time is a ping's trip, plus its mean wait for a commit, plus its *lag*, plus the distance once more for a read. Lag is how long ago the leader announced a commit that the node cannot yet show from its own disk,
or about what repeated pauses add. It is the early sign: a western write takes 210 ms on the drill's links even when all is well, so its own wait tells of trouble that much later. Lag is also the only sign that reaches a client which only follows events.

| Option | Outcome |
| --- | --- |
| Each client times its own writes, and compares that with the others' reports | Ruled out by reasoning. A client with slow procedures would see every other node as quicker, and one lost race would move it |
| Reports alone | Ruled out likewise. One flooding bank raises a node's mean, though the others take turns and are served promptly |
| **Reports and pings, capped by the client's own waits** | Chosen. Like is compared with like, and a client that is served well stays |
| A threshold with a fixed penalty time | Not built. All clients cross it together, in both directions |
| **A chance that grows with the gain** | Chosen. It is sure at 50 ms, and is divided by the other node's own queue, so equally busy nodes exchange few clients |

The distance counts twice because a western write takes about as long through an eastern node as through a western one. Only its reads are slower.

What was deleted: balancing by processor load with a correction for the wait, the overflow's own pings and choice by load, and the node's slow mean of waits.
Load remains for two things. The leader takes no more clients above 75%, as what they cost it is paid by everybody and so does not show in a comparison. And a backlog overflows only from a node that is busy or full.
The rules for an overdue answer and for elections remain too. They act within one round trip, before any look could.

### What the model and the traces corrected

- **A node with few writes reports no wait, and was presumed quick.** A lone client then went round a cluster that was slow as a whole: 22 changes of node in 28 s. It now remembers what it found, and tries each node once in about 20 s.
- **An idle leader was presumed quick too,** though it may be why all the followers wait. It is now presumed as slow as the quickest follower.
- **A lone follower was never a laggard,** having nobody to be compared with. After a starved leader had handed over, its region's clients spread their backlog over it and its successor, and it still served 400 slow writes a second three seconds later.
- **A leader's load was that of its sequencer if that was higher.** At the peak that is near 75% whatever its clients do, so it would have shed them all onto its one neighbour. The sequencer now counts only from 90%. This was reasoned, and not measured.

## The leader's measure

A thread sleeps for 4 ms at a time and adds up how late it wakes. That sees a freeze, a quota, a stolen core and a collector's pause, and not the node's own work. Each pause counts for 40 ms at most, so one alone moves nothing.
The leader goes at 45% of the last 0.16 s, unless most followers are slow too. The rule that watched the gaps between steps is gone: it was what sent the lead round under an overload.

| Other sign | Why not |
| --- | --- |
| The wait of proposals at the leader | An overload raises it just the same, and follows the lead |
| The kernel's count of time in the run queue | It misses freezes and stolen cores, and rises with the node's own load |
| A step's wall time less its processor time | Works, but costs a system call for each step |

**Not shown:** a host that withholds a third of the time in slices of under 4 ms. The watch would miss most of that.

Two smaller rules were added for what seven machines had shown. Neither case was reproduced. A follower whose engine fell behind counts as slow for 16 s, since under an import the engines do so by turns.
A member that gives up the lead for its distance reports no less than that distance for a minute, since round trips that were measured under load shrink again.

The simulator's relays already went round a rationed node, but for one case. With the new rule, the longest wait for a majority behind a rationed hub fell from 24 ms to 13.

## Figures

`drill grey --full --cores 3 --rate 12000` on a 32-core virtual machine, with seeds 1 and 2. Its round trips are 80, 90 and 130 ms. Each figure is one run's p99 in ms, old and new in turn, and no run had a wrong answer.
The drill's usual 30,000 a second was not tried on three cores a node. Seven nodes on six shared cores collapse at 2,000.

| Fault | Figure | 0.4.0's rules | The one measure |
| --- | --- | --- | --- |
| None | Writes' excess | 49, 93 | 27, 92 |
| A starved follower | Writes' excess | 25, 140 | 50, 141 |
| | Events | **5,079, 4,686** | **131, 299** |
| A starved leader | Writes' excess | **3,197, 3,170** | **1,314, 986** |
| | Their median | 726, 910 | 24, 16 |
| | `recovery_s` | 1.44, 1.15 | 0.08, 0.01 |

So 0.4.0 already moved the writes off a starved follower, and only its events suffered. The lead moved once for the starved leader, and never for the follower.

A trace then showed the backlog standing in the followers' queues for up to 2 s after the hand-over, partly at the gate for races, whose window the sick leader had narrowed.
That gate and the one for floods are now open while an election's backlog drains. These runs are of an hour's later code, the lone follower's cure included, on a host that withheld 2 to 5% of the time.

| A starved leader | The gates as before | Open |
| --- | --- | --- |
| Writes' excess | 778, 526 | **469, 452** |
| Events | 1,565, 231 | 299, 140 |

In the run with 778 the lead also moved once during the warm-up, for pauses. Whether the host or the node's own start on three cores caused them is not known.

### The roofline

**The aim of 200 ms for a starved leader is missed, and a hand-over cannot reach it on these links.** It takes 0.17 s to be sure, in which the leader falls 0.11 s behind. Committing what is pending and electing the successor take a round trip each: 186 to 230 ms were measured.
A western node then needs 130 ms to hear of the new term and send its writes again. That is about 450 ms for 5% of the fault's writes. On the reference links the same sum is about 230.

Letting a new leader sequence before its first lease would not help: far nodes' proposals arrive no sooner than that lease. What could is to have proposers send to the successor as soon as the hand-over begins.

## Open

- **A silent leader may recover more slowly than before, or the host may have been to blame.** `drill failover --cores 3 --rate 40000` gave 0.4.0's rules gaps of 0.29 to 0.48 s and recoveries of 1.1 to 1.6 s, on a quiet host. The new code had the same gaps and recoveries of 2.8 to 7.2 s, on one that withheld 6% of the time.
  Two more runs of it hit their time limits, one on a host that withheld a quarter. Run both in turn. In that run about a sixth of the clients moved to the leader in four seconds, which is the first suspect: in all these runs a node on three cores believed that it had eight, so the leader always seemed to have room. `--cores` now tells it the truth, and has not been timed since.
- Nothing was run at 90,000 a second, on separate machines, with cold caches, under an overload with clients that choose their nodes, or through an import.
- Two non-voters in the busiest region were not measured, as the lab cannot start one. By arithmetic on 0.4.0, half of an eastern follower's time goes to its own clients, so halving those would add a third to its capacity.
- A feed over HTTPS, or through a client that is limited to one node, stays where it is. The rig's banks are such clients, so its measured follower keeps them.
