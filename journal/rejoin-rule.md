# Every start may be an old disk

**Decided:** a node is confirmed before it votes, by its witness, a boot entry or a roll call of all.
**Still holds:** yes, but the roll call now follows changes of members, and counts lost disks.
**Superseded by:** in those two points, [members in the log](members-in-the-log.md) and [lost disks](lost-disks.md).

## The problem

Raft assumes that a disk keeps what was synced. A restored or replaced one does not, and cannot tell.
With three nodes: A and B hold a commit, B comes back empty, A is cut off, and B elects C, which lacks
it. With the rule switched off, the simulator lost a commit or reused an ID in about 3% of seeds
(`vote-with-old-disk` in [planted-bugs.md](planted-bugs.md)).

## Options

| Option | Result |
| --- | --- |
| Trust any disk that opens | Loses commits, as above |
| An operator flags a replaced disk | Not built: safety would rest on remembering the flag |
| A roll call of a majority | Loses commits in about 1% of seeds (`roll-call-of-majority`) |
| Unconfirmed until a boot entry, or a roll call of all; a witness for plain restarts | Kept |

## Two passes

The first rule asked all members once. That is not enough, because the answers come at different times.
With five members, X, A and B hold a commit. X loses its disk, and D and E answer without the commit. A
loses its disk, answers, and catches up. B does the same. Never more than two have lost data at once, yet
no answer showed the commit, and X, D and E can elect a leader without it.

So the roll is called until two passes in a row find the same boots. All of them ran at one moment
between the passes; one held the commit then, and still does. It costs one more round trip.
`RejoinTest.aRollCallIsNotFooledByACommitThatMovesWhileItIsCalled` tells this story, and loses the
commit when the second pass is removed. Random seeds almost never get there.

## What it costs

Simulated, seven voters, reference links, 200 seeds each, at `a43aa98`. Process start-up, log replay
and catching up on missed writes come on top.

| Event | Until | Median | Worst |
| --- | --- | --- | --- |
| A west follower's process restarts | It serves | 78 ms | 115 ms |
| Its machine reboots | It serves | 95 ms | 167 ms |
| All processes restart | A write commits | 520 ms | 834 ms |
| All machines reboot | A write commits | 604 ms | 765 ms |
| A majority of processes restarts while a member is gone | A write commits | As if all had restarted | |
| **A majority is rebooted or down at once, and a member stays gone** | **That member returns, or `recover`** | **Unbounded** | |

The last row is the real price; plain Raft would carry on. It is wider than it first looks, because a
rebooted member needs a confirmed majority *without itself*. With west down, two more reboots at once
stop the cluster until west is back. With all of east down, a single reboot does. A new cluster also
cannot start until every member has been up once.

`status` names the members that the roll call waits for. `recover` still runs the roll call among the
rest, so it takes the most advanced surviving log, and it adds 1,000 to the term so that no ID issued
by the missing members is used again.

## What went wrong

A resumed boot did not rewrite the witness, and could acknowledge more than the witness had seen
(`1a870a2`, in [simulator-findings.md](simulator-findings.md)).

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Restart and upgrade":

- A node that lost only its process votes 410 ms after its start, and serves once it has caught up. One that lost its memory or any of its disk does both once it has caught up and a majority has committed its return. After a majority has lost its memory, all members must answer a roll call, but one non-voter may be missing.

From [consensus.md](../docs/internals/consensus.md), "Rejoining":

| Confirmed by | When | Needs |
| --- | --- | --- |
| The witness | Only the process restarted | A disk with the vote and position that the witness names, and no later boot |
| A boot entry | There is a leader | A committed entry that names this start, and the log through it on disk |
| A roll call | There is no leader | Answers from **all** voters, twice in a row, and no majority of lost disks. A lone voter asks all other nodes that it knows of. Any node also awaits the machines that are in any answerer's configuration or have called it, if the best log has never listed them. Of the non-voters, one may be silent, and gets 1 s to answer. They record this boot, and the node copies the most advanced log |
| The keepers | It was stopped on purpose during an outage, while the others had no majority without it | Answers from all voters that were running then, none of which has heard of another start since. Such a stop ends the witness |
| `recover` | A roll call cannot finish | An operator to name all the voters that answer, and so give up the rest and any lost disks. The term jumps, by 1,000 or as far as the date says, and IDs in the gap answer `LOST`. A commit held only by those members is lost, and one that returns with it is unconfirmed, and needs an empty data folder |

Each start that the witness does not confirm is a new *boot*, numbered above the member's earlier ones. The numbers jump at a `recover`. Every node keeps
each member's latest boot on disk, passes those on with heartbeats, votes and hellos, and counts no earlier one. So a
machine whose member has run elsewhere meanwhile becomes unconfirmed, whatever its witness says. So does one that hears
that it once held more commits than it does, as after a snapshot.

A node also compares its monotonic clock with its peers'. If one has gained over 1 s and 2.5% since they last spoke, this machine may have been suspended or set back, so it makes no majority with that peer.
Unless a majority's clocks have kept step with its own, it then counts as rebooted.
So does a node whose clock has run on for 3.5 s while its kernel stood still. It tells that from the keep-alive probes of a socket that is connected to itself on 127.0.0.1. A pause of the process, or a step of a wall clock, has no such effect.

A disk counts as *lost* until its node has been confirmed on it or has taken up a [founding order](../docs/internals/consensus.md#founding), and when it is damaged, behind its
witness or its machine's [logbook](../docs/operations.md#install), a copy of the files with no witness to judge it, or behind what its peers know that it held.
If a majority is lost, or crashes and reboots while a voter is gone, or if no log has a commit that one of the nodes knows of, the cluster
[waits for an operator](../docs/operations.md#recover-from-a-lost-majority).
