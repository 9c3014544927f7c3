# An election's backlog, again

**Decided:** followers level their logs before an election. Clients go on writing to their near nodes through it. Its backlog is served in order of arrival, across the cluster.
**Still holds:** yes. The aims, no wait over 1 s and recovery in 1.5 s, were both met in only [one run of six](#the-last-runs).
**Superseded by:** nothing. It replaces the decision for turns in [a change of leader at the peak](failover-at-the-peak.md).

## Method

The leader of [seven machines](headroom.md#method) was frozen at 90,000 writes a second, and every node and driver printed its stages five times a second. Each figure is one run. **The changes were not timed one by one:** a run takes over a minute, and two sets of machines differ by more than most of the changes gain.
So each row gives the sign in the trace that the change was made for.

## What the traces showed

| Finding | Change | Afterwards |
| --- | --- | --- |
| The election took 150 ms, which fits two round trips to the west. The central voters get each entry before the leader's neighbours do, and vote for no shorter log | After 200 ms of silence, the neighbours borrow what other voters hold | 72 to 114 ms |
| After the east's loss, the central nodes waited for the turns of two frozen nodes | Those who do not answer a hello are skipped | Shown in the simulator |
| When one eastern follower had given the leader up, clients took the other for the leader's lone neighbour, and shared it with the frozen leader: 3,600 writes | A leader that any follower has given up shares nothing | None |
| Followers called themselves full while the leader was silent. Clients held their writes back, and then gave 16,000 to the first node with news, and 14,000 to the second | Waiting for a leader is not being full, and clients write on through the election | Each eastern node gets half, throughout |
| The largest bank waited until all others were done: 2.6 s | Order of arrival, for at most 3 s | The longest wait of the first second was 0.96 s |
| A second after the election, clients took the slower node for stuck, and sent 5,000 writes again. Those joined the end of another queue, and waited 2 s | They allow 3 s | None was sent again |
| The leader grants each node the same credit, so the central nodes had finished while the eastern queues still grew. And where credit was short, it was shared among identities, which undid the order | A node uses less of its credit the younger its backlog is. Identities have no shares of it meanwhile | The eastern and central backlogs end together |
| That held the west to 17,000 writes a second for each node, as its credit comes back three times as slowly. Its banks then waited longest: 1.0 s, against 0.67 | A far node uses more of its credit | Not traced again |
| Requests [waited for their clients' heads](bugs/old-heads-hold-requests.md) | Nodes remember heads | The longest check took 0.12 s |
| The new leader discarded the compiled sequencer again and again for over a second, at its first lost race, refusal, chore and wide transaction | The rehearsal has such writes | 14 discards in the sequencer's code before, and 8 in a local hand-over |
| For 3 s every entry went through the leader's one neighbour, and commits took 55 to 95 ms | A new leader sends straight | |

Order of arrival had been tried before, and gained nothing then. The rows above and below it say why: the client and the credit undid it.
It lets a flood delay other banks for up to 3 s after a change of leader. We accept that.

## A mistake

Skipping lost members first took for lost any whose last hello had left just before the suspicion. One of the next three elections was won by a central node, which then had to hand back.
`ElectionTest` now loses the leader at 25 moments of the hellos' cycle.

## The last runs

The first set of machines had 500,000 accounts and the patch, and lacked the far nodes' larger credit and the clients' gradual return to a restarted node.
The second is that of [the comparison with 0.2.0](headroom.md#beside-020), with 2 million accounts. Times are in seconds, and a frozen leader woke after 4.

| Event | Machines | No commits for | Longest wait | Recovery |
| --- | --- | --- | --- | --- |
| A silent leader | First | 0.44, 0.42, 0.43 | 0.90, 1.00, 0.99 | 1.6, 1.4, 1.8 |
| | Second | 0.51, 0.41, 0.44 | 1.39, 0.96, 1.13 | 5.8, 1.35, and not within the run |
| | Second, 0.2.0 | 0.55 | 8.95 | Not within the run |
| The east is frozen | First | 0.57 | 1.64 | 3.0 |
| | Second | 0.57 | 1.58 | 5.3 |
| A hand-over | First | At most 0.04 | 0.41 | |
| The leader is restarted | First | At most 0.04 | 0.29, and 0.74 at its return | |
| | Second | 0.05 | 0.45, and 0.54 at its return | |

In the two slow recoveries from a silent leader, the host was withholding two to three of the new leader's cores. An election does not know that.
Why a node's return still delays some writes by half a second was not traced.

## The roofline

The lease ends after 0.41 s, and the election and the first commit take 0.1 more. Cold code loses another 0.1 to 0.2 s. That leaves about 60,000 writes, and 0.8 s in which to work them off if recovery is to take 1.5 s.
So the new leader must sequence 165,000 a second at once, while it also serves a quarter of the banks and its compiler takes a core.
