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
