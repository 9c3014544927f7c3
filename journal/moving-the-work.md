# Moving the work

**Decided:** an operator's preference steers hand-overs, never elections. A failover is made of the changes of members and the recovery that already exist.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

`transfer-leader` held for five minutes. A node could be taken out of service only by stopping it. Going on from a standby's non-voter took five edited files and three certificates, and the manual did not say how.

## The leader's region, and drains

| Option | Outcome |
| --- | --- |
| A chore that repeats `transfer-leader` | It would fight the leader's own moves towards a majority, and hand back to a node that had just been found slow |
| Priorities in elections | A wrong or stale preference could delay every election |
| A rank that goes before distance when a leader looks for a successor | Chosen. After an election it may cost one more hand-over |

A drained node that leads all the same counts as in service. So draining every node stops nothing, and can be undone.

## Failover

Two shorter ways were considered and not built, because each changes what a roll call may conclude from a list of members:

- **Demoting the old voters,** which would keep them as the new standby. They are removed instead, and must be added again.
- **A recovery that makes a non-voter the only voter,** which would need no empty machines.

The first test had one voter and one non-voter, and passed. A trial with three voters then hung after its recovery: the command waited for the standby to be ready, and no node is until the revocations are confirmed. It now waits only for the log. The same trial showed a stand-in inheriting the drain of the machine that it replaced.
With three voters lost and 40 MB of state, the command then took 23 s on a busy machine, the start of two stand-ins included.

## Liquidity and lag

A counter of each bank's held funds would add a hot key to every hold. The query sums the open holds instead, and takes balances from the counters that payments keep anyway.
A bank's lag is known only as far as a node has sent its events. Acknowledgements would be exact, but every bank would have to change its program.
