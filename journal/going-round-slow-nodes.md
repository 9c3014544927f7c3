# Going round a slow node

**Decided:** a client compares nodes by one measure, the time to commit a write and show it. A leader hands over when its process is kept from running, and not when it is busy.
**Still holds:** yes.
**Superseded by:** nothing.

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
