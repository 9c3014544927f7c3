# The log decides who counts

**Decided:** the members are a log entry, each with a generation; they change by one voter at a time, and a node is staged before it votes.
**Still holds:** yes, but addresses now also [come from the state](jars-and-addresses.md).
**Superseded by:** nothing.

## The problem

In 0.1.0 a voter was a name, and `replace` shut the old machine out by revoking its certificate. A node
read revocations from its flushed state, so one that restarted within ten seconds of acknowledging a
revocation had forgotten it. With three nodes it then elected itself with the old machine, and a write
that the other two had Committed turned Invalid. It happened five times out of five. Consensus knew
nothing of any of this, so the simulator could not find it.

## Options

| Option | Result |
| --- | --- |
| Read revocations from the whole log at start, and from the window afterwards | Closed that hole at once (`778a2f4`). It leaves the rule outside the simulator, and an old or empty disk forgets it all the same. The scan stays, only for entries that 0.1.0 wrote, where both machines are generation 0 |
| Joint consensus | Not built. It is needed only to swap atomically, and a lost machine gives nothing by staying in the list |
| One voter at a time, the set taking effect when appended | Kept. The history of lists is part of a log position, so it reverts on truncation, outlives trimming and travels in checkpoints with no code of its own |

## The roll call is the hard part

A roll call asks all voters, but the caller's list is as old as its disk. We found no precedent, and
three drafts were wrong.

1. *Adopt the newest list in any answer.* Not enough. With voters a and b, the entry that adds c commits on
   a and c. Then a loses its disk, which is one of three. It asks b, who still says "a and b", and the two
   go on without the commits. So c is first *staging*, in an entry that a majority of the old voters
   holds, and roll calls ask staging nodes too.
2. *Stage the successor in the entry that removes the old machine.* Then a power cut waits for a machine
   that has no certificate yet. So the successor is first only *joining*, and is staged once it has caught
   up. A replacement is four entries, of which two change the voters.
3. *Ask the previous list too while the change is not known to be committed.* Right, but the watermark is
   forgotten at a power cut, so an idle cluster would wait for the dead machine. Since only a committed
   change is ever followed by another, the leader appends the same list again, and a roll call simply asks
   the last two lists.

The textbook lets a removed node stand until its removal is committed. With roll calls that allows two
leaders in a term: the removed candidate's term is seen by nobody who is asked. So a leader never removes
itself, and sends a removed node nothing, and a node stands only if its own log lists it.

These came from reasoning, before the code. The exhaustive model, `RollCallModelTest`, was written after it.
It has four nodes, three terms, five entries and one lost disk at a time, with atomic messages and no leases.

| Rule left out | States searched | A leader lacks a commit |
| --- | --- | --- |
| None, from two, three and four voters | 1.6, 4.8 and 6.7 million | Never |
| Take the newest list | 67,299 | Yes |
| Ask the previous list too | 898,161 | Yes |
| Stage before promoting | 8,966 | Yes |
| Wait for the last change to commit | 241,643 | Yes |

## The rules of a change

| Rule | Or else |
| --- | --- |
| An entry adds or removes one voter at most | Old and new majorities need not overlap |
| It waits until the last one, and an entry of this term, are committed | Two leaders change the same list in two ways |
| It waits until the present voters have promised what the lease rests on | Voters two changes away elect a leader while the lease runs |
| A leader never removes itself, and sends a removed node nothing | A removed node holds the longest log, and nobody can win |
| A roll call takes the last two lists of the most advanced log that answers | An old disk asks yesterday's members |
| A node is staging before it votes | A promotion that only it and a lost disk held is missed |
| A committed removal is followed by the same list again | Roll calls wait for the node that left |

## What it cannot do

If a majority of some old list comes back from old disks and talks only among itself, it is an old copy
of the whole cluster, and nothing inside can tell. While three voters replace one, the two that are left
must both be up, just as with the dead one still listed.

A machine that 0.1.0 replaced has its successor's generation, so only its revocation keeps it out. A node
with an empty disk knows of none until it has caught up, and would hear the old machine if its configuration
still had that address. Replacing the name once more ends that. The upgrade itself was run by hand on three
nodes: 0.1.0 replaced one, the others were killed at once, and under the new release the old machine was refused.

## Planted bugs

[Planted bugs](planted-bugs.md) lists twelve of this design, and the first seed that catches each.
Five more were tried later, on 5,000 seeds each:

| Patch | The bug | First seed | Caught by |
| --- | --- | --- | --- |
| `non-voter-stands` | A node stands though its log lists it as no voter | 24 | `SYNCED_BY_MAJORITY` |
| `non-voter-elects` | A candidate counts a non-voter's vote | 728 | `COMMITTED_FOR_GOOD`, `LEASE_OUTLIVES_TERM`, `UNIQUE_IDS` |
| `promote-before-caught-up` | A node gets its vote before it is confirmed and has caught up | 185 | `PROGRESS` |
| `leader-removes-itself` | A leader leaves the list, and goes on counting itself | 14 | `SYNCED_BY_MAJORITY` |
| Not kept | A roll call confirms a node that the newest list has dropped | None | Such a node still cannot stand, and its vote counts for nobody who has that list |

## A trial on separate machines

Three 8-core nodes in one region became seven in three. Then one was replaced while its old machine came
back, and a jar was upgraded by restarts in turn and activated back. The leader was killed during each of the four.
One driver in the first region sent 38,000 ledger writes a second and 2,000 to the jar.

| Stage | Longest wait apart from the kill, s | At the kill, s |
| --- | --- | --- |
| Growing | 2.2 | 8.8 |
| Replacing | 0.75 | 2.7 |
| Upgrading | 1.8 | 6.1 |
| Going back | Under 0.5 | 2.2 |

Both loads' books were right, and all seven replicas agreed. The outside check found no violation in
25,961 requests while the cluster grew, nor in 27,875 during the replacement in an earlier run.
It has given no verdict on an upgrade: it failed to start in this run, and in a later one the nodes
were stopped before it had settled.

The waits are far above half a second. All the writes came from one region, whose two followers
were near their limit, and the driver's machine also ran the commands. That earlier run sent all 40,000 to
the jar, and fell two minutes behind. Its clients had no seeds, and so never used the new nodes. It showed
that clients left an idle leader unused, and that a stopping node could win an election ([the mends](failover.md)).

The later run repeated only the upgrade and the way back, on seven nodes with a driver in each region and no
start caches. Its books were right. Restarts brought waits of 0.6 to 1.9 s, and after the last one writes
waited over 7 s with no kill. That cause was not found.

A leader that is stopped hands over to its nearest warm follower, and leadership then stays there for five
minutes, as if an operator had chosen it. In the trial that kept it out of the best region until the next kill.

## Wrong guesses

- The first test on real nodes passed without the fix, twice. On a busy machine the engine flushed the
  revocation before the restart. Then it looked for a leader after four seconds, by when the node had
  learnt of the revocation and dropped its voter. It now kills at once, and looks for any election.
- A test of catching up had measured nothing: its "follower" happened to be the leader. New random draws
  made the other node win, which showed it.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Change the machines":

- `replace` refuses a node that still answers you or the leader, also from a copy of the folder that has an earlier address for it. It shuts the old machine out for good, and the new one votes once it has caught up. A machine that lost only its disk just starts with an empty folder. A repeat shuts out the files of the run before too, so install those of the last.
- `promote` can refuse while a voter has been down since before the node was added. Start that voter, or remove it first.
- `member remove` refuses if too few voters would be working and keeping up, and warns if fewer failures can be survived.
- `status`, `compare` and `remove` know a member that only the log lists, as after a `recover` that lost its removal. Its region and address are empty.

From [consensus.md](../docs/internals/consensus.md), "Members":

Every member takes the log and serves. A *non-voter* does nothing more. A voter's replacement is *joining* until it has caught up.
Any new voter is first *staging*: it must answer roll calls, but counts in no majority until its own disk holds that list. A change adds or removes one voter,
and waits until the last is committed. A promotion to an odd number of voters is refused until every voter has heard of all the others, so that old images of a minority cannot hide the growth. A leader never removes itself. A removed node is told, and keeps a [floor](../docs/internals/consensus.md#floors) that it lacks, so that its log cannot pass for the latest.

Before an even number of voters loses one, the leader commits a list that marks it as *leaving*. It still votes, so the old majority learns of the removal before it takes effect.
A roll call counts lost disks both with and without the leaving voter. For example, if b is leaving the voters a and b, then the loss of a's disk makes the cluster wait for an operator.
