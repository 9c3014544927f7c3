# Planted bugs

**Decided:** each rule is broken on purpose, to show that the simulator notices.
**Still holds:** yes. The patches are now in `testing/sim/planted`, and the seeds have been renumbered.
**Superseded by:** nothing. [One write path](one-write-path.md) and [members in the log](members-in-the-log.md) add more.

A check that never fails proves nothing. Each patch in `sim/planted/` breaks one rule. `sim/plant-bugs`
applies it to a scratch copy of the sources, so no switch is in the shipped code, and runs seeds from 1
until 20 have failed or 30,000 have run. The same seeds pass without a patch. Figures are from `a43aa98`
and `972b267`.

| Patch | The bug | Failed seeds | Caught by |
| --- | --- | --- | --- |
| `commit-on-three` | One member fewer than a majority is enough: three of seven | 24 of 25 | `SYNCED_BY_MAJORITY` |
| `pending-from-follower` | A follower says Pending from its own log | 23 of 45 | `STATUS_MOVES_FORWARD` |
| `acknowledge-unsynced` | A follower acknowledges entries that it has not synced | 22 of 44 | `SYNCED_BY_MAJORITY` |
| `no-lease` | A member votes while it still backs a leader's lease | 20 of 73 | `LEASE_OUTLIVES_TERM`, `STATUS_MOVES_FORWARD`, `INVALID_IS_GONE` |
| `count-unconfirmed` | Unconfirmed members count toward commits and leases | 20 of 93 | `SYNCED_BY_MAJORITY` |
| `keep-forked-tail` | A follower keeps the end of a term that the leader lacks | 20 of 109 | `NODE_STOPPED`, `COMMITTED_FOR_GOOD`, `UNIQUE_IDS` |
| `no-sync` | The log is written but not synced | 20 of 139 | `NODE_STOPPED` |
| `never-resend` | Lost entries are never sent again | 21 of 168 | `PROGRESS` |
| `vote-with-old-disk` | Every start counts as confirmed | 20 of 281 | `COMMITTED_FOR_GOOD`, `UNIQUE_IDS` |
| `index-missed-by-rollback` | A rollback leaves the undone index entries in the window | 21 of 343 | `READS_ONE_VERSION`, `NODE_STOPPED` |
| `vote-for-shorter-log` | A voter compares only the terms of the last entries | 20 of 377 | `PROGRESS`, `COMMITTED_FOR_GOOD` |
| `roll-call-copies-nothing` | A roll call does not copy the most advanced log | 20 of 989 | `COMMITTED_FOR_GOOD` |
| `vote-just-after-start` | A restarted member votes at once, though it may have backed a lease | 20 of 1,076 | `LEASE_OUTLIVES_TERM`, `STATUS_MOVES_FORWARD` |
| `roll-call-of-majority` | A roll call is content with a majority | 20 of 1,443 | `COMMITTED_FOR_GOOD`, `UNIQUE_IDS`, `STATUS_MOVES_FORWARD` |
| `trust-witness` | A boot resumes without comparing its log with the witness | 20 of 1,777 | `COMMITTED_FOR_GOOD`, `PROGRESS` |
| `lease-from-receipt` | A follower counts its lease from the heartbeat's arrival | 20 of 1,925 | `LEASE_OUTLIVES_TERM`, `INVALID_IS_GONE` |
| `hand-over-early` | A leader hands over while entries are still pending | 20 of 2,915 | `LEASE_OUTLIVES_TERM`, `INVALID_IS_GONE` |
| `lease-before-intake` | A leader checks its lease and only then takes the writes that wait | 20 of 11,079 | `STATUS_MOVES_FORWARD` |
| `commit-earlier-term` | A leader commits an earlier term's entry by counting copies | 20 of 12,400 | `COMMITTED_FOR_GOOD` |
| `roll-call-keeps-vote` | A roll call leaves the member its old term and vote | 6 of 30,000 | `UNIQUE_IDS` |
| `no-check-quorum` | A leader that hears nobody never steps down by itself | 4 of 30,000 | `PROGRESS` |
| `vote-before-sync` | A vote is sent before it is on disk and in the witness | 3 of 30,000 | `UNIQUE_IDS` |
| `roll-call-once` | A roll call takes one pass | 1 of 30,000 | `COMMITTED_FOR_GOOD` |
| `no-lease-discount` | A follower's lease leaves no margin for clock drift | 21 of 48 | `DRIFT_MARGIN` |
| `no-promise-margin` | Nor does a promise | 20 of 465 | `DRIFT_MARGIN` |
| `serve-own-watermark` | A restarted follower serves once it has applied its own log | 20 of 7,072 | `WATERMARK_FALLS` |
| `shipped-skips-a-version` | A shipped run is not checked against the first write after it | 20 of 35 | `SERIALIZABLE`, `READS_ONE_VERSION` |
| `shipped-from-any-term` | A leader accepts a run made on another term's version | 20 of 4,962 | `SERIALIZABLE`, `READS_ONE_VERSION` |

The last five came later, with their checks. The drift margin is 10 ms, less than an election takes, so
none of 30,000 runs without it ended in a wrong answer; `Leases` now compares each promise and lease with
the leader's lease in true time. The falling watermark was a [real fault](status-and-visibility.md#a-watermark-that-fell).
The rarest four need more seeds than CI's 1,500; of
those, `roll-call-once` also fails a scenario in `RejoinTest`.

## Changes of members

Seeds from 1 until three had failed, at `e257f3c`; `roll-call-of-latest-list` after the next plot was added.
Any change to the simulator shifts the seeds. Without a patch, seeds 1 to 60,000 pass there, a third of them
with members changing.

| Patch | The bug | First seed | Caught by |
| --- | --- | --- | --- |
| `members-from-flushed-state` | A restart forgets changes that are only in the log: 0.1.0's fault | 24 | `SYNCED_BY_MAJORITY`, `PROGRESS` |
| `replaced-machine-votes` | A vote counts by name | 1808 | `COMMITTED_FOR_GOOD`, `LEASE_OUTLIVES_TERM`, `UNIQUE_IDS` |
| `replaced-machine-acknowledges` | So does an acknowledgement | 24 | `SYNCED_BY_MAJORITY`, `PROGRESS` |
| `non-voter-counts` | A non-voter counts toward commits | 29 | `SYNCED_BY_MAJORITY` |
| `overlapping-changes` | A change begins before the last is committed | 932 | `LEASE_OUTLIVES_TERM`, `STATUS_MOVES_FORWARD` |
| `change-before-own-commit` | Or before the leader has committed in its term | 940 | `COMMITTED_FOR_GOOD` |
| `lease-of-old-voters` | Or while its lease rests on earlier voters | 932 | `LEASE_OUTLIVES_TERM`, `STATUS_MOVES_FORWARD` |
| `members-outlive-truncation` | A truncated list stays | 167 | `PROGRESS` |
| `checkpoint-without-members` | A checkpoint lacks the lists | 675 | `COMMITTED_FOR_GOOD`, `PROGRESS` |
| `roll-call-of-own-list` | A roll call goes by the caller's disk | 2084 | `COMMITTED_FOR_GOOD`, `PROGRESS` |
| `roll-call-of-latest-list` | It leaves out a voter whose removal may be undone | 150 | `UNIQUE_IDS` |
| `promote-without-staging` | A voter that no roll call would have asked | 667 | `COMMITTED_FOR_GOOD` |

With random changes alone, `promote-without-staging` survived 6,000 seeds and `roll-call-of-latest-list`
12,000. `MemberPlots` aims at them, and at the two rules on when a change may begin. A thirteenth, one vote
for both machines of a name, was dropped unrun: the old machine can never win, so it should do no harm.

Four more came with [ordered boots](ordered-boots.md), and the faults `MOVE`, `STAND_IN` and `REMOVED_REBOOTS`. Without a patch, seeds 1 to 20,000 passed then.

| Patch | The bug | First seed | Caught by |
| --- | --- | --- | --- |
| `moved-machine-votes` | A boot that a later one has superseded still counts | 95 | `COMMITTED_FOR_GOOD`, `UNIQUE_IDS` |
| `boots-forgotten-at-start` | A restart forgets the others' latest boots | 1083 | `UNIQUE_IDS` |
| `removed-node-passes-roll-call` | A roll call confirms a machine that has left | 44 | `LEFT_FOR_GOOD` |
| `replaced-machine-answers` | A roll call takes the old machine's answer for its successor's | 2841, the only one in 5,000 | `COMMITTED_FOR_GOOD`; also a scenario in `MembershipTest` |

Seeds without a patch found two real hangs. A log cut at damage, with nothing appended, showed that damage at
every start, so its disk counted as lost again. And an empty node whose configuration was stale asked nobody
who was left. They also found a wrong check: a removal that was queued before the healing could begin after it,
and the healed nodes were then no majority.

## What the check runs

The first check to run all 96 patches, at 931d4f9e, spent longer on them than on the real nodes. It showed three things.

- **More kinds of fault make each one rarer.** `no-check-quorum` was first caught near seed 18,000, `roll-call-keeps-vote` near 16,800, `promote-without-staging` near 14,100, `replaced-machine-answers` near 10,700,
  `roll-call-of-latest-list` near 7,200, `non-voter-elects` at 6,522, `boots-forgotten-at-start` at 3,775 and `members-outlive-truncation` at 3,462.
  `vote-before-sync` took 11,710. No seed in 20,000 caught `roll-call-once`, which one in 30,000 used to catch.
  None is on the write path. They were marked `Rare:`, and the check only compiled them until [each got a scenario](bugs/rare-planted-bugs-were-only-compiled.md).
- **One rule can hide another.** No seed in 20,000 caught `change-before-own-commit`, which seed 940 used to catch. That bug needs two leaders that change an even number of voters in different ways.
  Each such change now starts with a committed mark, and the mark is an entry of the leader's own term. With the leaving mark taken out too, seed 268 catches it, so the patch now does both. The rule stays.
- **A patch that applies may not compile.** `index-missed-by-rollback` called a method that had since gained a parameter.

**For a while the seeds did not catch `run-from-any-term`,** which is on the write path. Seed 73 caught it at 931d4f9e, and none of 20,000 at 8e552239.
Holding one run in a hundred for up to 1.2 s caught nothing in 1,500 seeds. The guess was that a newer check, of the settings' version, hid the bug. A count showed otherwise:
in 1,500 seeds, eight runs reached the leader of another term, all passed that check, and **none of them had been made on a version that was undone**.
The bug needs a follower that is cut off with the old leader, runs on its doomed tail, and rejoins while that run is held. Chance had supplied that ten times in 4,000 seeds before the rewrite; which change ended it was not traced.
The plot `STRANDED_RUN` now arranges it, and seed 416 caught the bug as `SERIALIZABLE`. Later it took 5,680 seeds, and `vote-for-shorter-log` took 3,459, so both now have a story, as has `replaced-machine-votes`.

## Why `roll-call-once` got away

Its scenario in `RejoinTest` had stopped failing with the patch too, and nobody had noticed. Two later rules hid it. Emptied disks count as lost, so a caller that hears of three
waits for an operator. And a holder that knows of the commit passes it on as a floor. The second pass still matters where the disks go back to images that look intact, and only the dead leader knew of the commit.
The scenario now has that case, and so have the seeds of `--disasters`.

## The archive and the revocations

The seeds of `--archive` are a kind of their own, so that they make no other fault rarer. To run there, a node's turn at the archive moved out of the class that has the threads, into `ArchiveCycle`.

| Patch | The bug | Caught by |
| --- | --- | --- |
| `archive-permit-is-kept` | The founder begins an archive in an empty mount point | `ONE_ARCHIVE` |
| `rehearsal-writes-to-archive` | A restored cluster archives without a take-over | `ONE_ARCHIVE` |
| `take-over-forgotten-at-start` | A restart without the archive lifts the stop | `ONE_ARCHIVE` |
| `two-nodes-prove-a-copy` | A minority proves its copy to be the archive | `ONE_ARCHIVE` |
| `repair-trusts-ids` | A state is rebuilt from another history's log | `ONCE_ONLY` |
| `loss-needs-no-confirmation` | Banks are served straight after a lossy recovery | `RIGHTS` |
| `revocation-not-archived` | A revocation counts as archived before it is stored | `RIGHTS` |

Each was caught within 40 seeds. The seeds found no fault in the product. They leave out copies of the state, retiring, and a repair's check that the node's own log is intact.

## What the first round taught

At first, seven bugs survived 10,000 seeds: `commit-earlier-term`, `count-unconfirmed`,
`hand-over-early`, `no-drift-margin`, `roll-call-keeps-vote`, `roll-call-once` and
`vote-just-after-start`. Five of them seemed caught, but only by seeds that also failed without the patch.
Two changes (`9fa3174`) caught six:

- **Faults timed to each other** (`Plots`). Leases leave windows of a few milliseconds, which independent
  faults almost never hit.
- **Checking the dangerous state, not its consequence.** A lease that outlives an election, a commit
  that a rival log could still beat, and a commit counted on an unconfirmed node now fail at once.
  Waiting for a wrong answer needed two or three more coincidences.
