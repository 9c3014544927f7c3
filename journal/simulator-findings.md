# What the simulator found

**Decided:** the shipped core runs from a seed, and each bug that a seed shows is mended with a scenario of its own.
**Still holds:** yes.
**Superseded by:** nothing.

It runs the real consensus core, log, window, sequencer and status code; `docs/internals/consensus.md` says
how. A seed replays only on the code that it was run on, so the fixes' commits are named instead.

## Bugs in the product

| | Check | What happened | Fix |
| --- | --- | --- | --- |
| 1 | `PROGRESS` | A member with a full disk granted trial votes but could never store a real one. Candidates outside a healthy majority kept winning trials and raising the term, to 69 in 30 s, and nobody was elected | No trial vote while the last vote is not on disk (`d7e4da4`) |
| 2 | `PROGRESS` | A leader behind throttled links committed a trickle, so it never gave way to a healthy majority | It steps down when an entry has waited 20 s (`d7e4da4`) |
| 3 | `PROGRESS` | A leader whose engine had stalled, with a healthy log, refused writes for ever | It hands over (`5ad0475`) |
| 4 | `NODE_STOPPED` | A node elected while installing a checkpoint threw on new writes, which got no answer | They are refused (`5ad0475`) |
| 5 | `SYNCED_BY_MAJORITY` | **Safety.** A process killed just after a sync left its disk ahead of the witness. The next one resumed and acknowledged those entries without telling the witness, so a restored disk could later have passed for current | The witness is written on resuming (`1a870a2`) |
| 6 | `STATUS_MOVES_FORWARD` | **Safety.** The leader checked its lease, was paused past an election, and then took a write that had just arrived. It ran it on Invalid state and called it Pending | Writes are taken before the lease is checked (`af23d55`) |
| 7 | `PROGRESS` | A throttled leader stepped down, the other two split their vote, and it won again with its longer log, over and over | It stands aside (`cfb7c9f`). A later seed showed that it must do so for longer than its followers |
| 8 | `PROGRESS` | A follower's gap had left the leader's memory, so only the timeout could resend it, and a trickle of late entries kept resetting that | Gaps are mended from disk too (`2e37989`) |

The first 40,000 seeds found only 1 to 4. Number 5 showed once the check counted only copies that the
witness had seen. Number 6 was suspected from reading the code, and showed in 39 of 20,000 seeds once
pauses could fall inside a step. Both times the simulator had to be made sharper first. Numbers 7 and 8 each
failed one seed in a million.

## What it missed, and a drill found

- A refused batch was answered from a list that the caller had meanwhile reused. The simulated clients
  now reuse theirs too, and 20 of 20 seeds failed before the fix (`af23d55`).
- With a whole region's links throttled, its three members elected each other while nothing committed
  (`cfb7c9f`). Random runs throttle one sender at a time; `ElectionTest` now has the case.

## Faults in the simulator itself

- Batches carried the real wall clock, so log hashes differed between two runs of a seed.
- It took a checkpoint from a node whose own install was not yet on disk, and treated the refusal as a crash.
- It let a source give its new state with a position from its old log (seed 166255), which left the
  receiver stuck. A real source refuses that, and so does the receiver. Fixed in `d7b9243`.
- It demanded a status for the first entry of a term that never committed. No client can have seen such
  an ID, and "not issued" is a right answer, so the check now exempts exactly those.

## Runs

| Commit | Seeds | Failed |
| --- | --- | --- |
| `160de64` | 1 to 1,000,000 | 2, both of `PROGRESS`: numbers 7 and 8. Both seeds pass since the fixes |
| `2e37989` | 1 to 100,000 | 1, of `PROGRESS`: the rest of number 7 |
| `a289b4d` | 1 to 1,000,000 | None |
| `8f21404`, with shipped runs | 1 to 300,000 | 2, both of `PROGRESS`: 166255 above, and 6608 |

**Seed 6608 failed until 0.2.0.** A leader whose links only trickle kept office for its full 20 s, and gathered 400
entries. That seed allows 500 bytes in flight, so its successor needed more than 10 s to ship them, and was deposed
for committing nothing. The first commit came 36 s after the healing, and the limit is 30. A shorter 20 s would make a
leader give way under a burst that it could have worked off. Instead a leader stops issuing IDs once an entry has waited
5 s, and a successor's progress through an inherited backlog counts. On 0.1.0's simulator with only these two changes,
the backlog is 103 entries and the first commit comes after 26 s. `ElectionTest` keeps both halves of the story.

**Seed 2213253 at `f2d1688`, before a rebase,** left a follower a gap of about 100 entries that had left the leader's memory. Each
timeout mended one read's worth, every 385 ms, and that trickle kept the start-over from firing. At real sizes that is about 1.3 MB/s.
Reads now follow each other for as long as the follower reports later entries.

A million seeds take about an hour of CPU. Half have 3 voters, a third 5 and a sixth 7. The run at `a289b4d` held
3.0 million elections, 370,000 rollbacks, 707,000 checkpoint installs, 31.1 million Committed
writes and 1.3 million Invalid ones.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [testing.md](../docs/internals/testing.md), "Hard cases":

- `ReplicationTest`: acknowledgements delayed across elections, a long forked tail, a deposed leader that is elected again, and a write resent while Pending.
- `LeaseTest`: a leader paused past an election, and a client that reads on after its write was lost.
- `ElectionTest`: a leader whose disk stalls, or whose entries only trickle out.
- `RejoinTest`: empty, restored, torn and full disks, and a checkpoint under load.
- `RelayTest`: a relay that stops, slows or is cut off.
- `UpgradeTest`: nodes of two releases together, and the first leader on an older log.
