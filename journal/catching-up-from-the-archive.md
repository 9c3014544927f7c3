# Catching up from the archive

**Decided:** A node that is behind its peers' logs replays the archive's log on a checkpoint of its own state, and installs that as it would a peer's copy.
**Still holds:** Yes. It has been timed only on a state of 1.5 GB.

## The problem

At 40,000 transactions a second, the default log holds under an hour. A node that was away for longer copied a peer's whole state, which for an old cluster is terabytes, although the archive had every entry that it had missed.

## Options

Only the last was built. The others were reasoned through.

| Way | Flaw |
| --- | --- |
| Keep more log on each node | It costs every replica's disk, and some absence is always longer |
| The leader reads the archive, and sends it as its own log | A hung archive would stall a reader of the log, and all bytes cross the leader's links |
| The node applies the archive's entries to its live engine | Its log, window and commit index would all have to jump with it, and a crash could leave them apart |
| **It replays on a checkpoint of its own state** | A second engine needs memory for that while. The checkpoint shares the first's files, so it needs little disk |

The last adds no state to consensus. The result goes through the same vetting and the same install as a peer's copy, so a crash or a failure at any point leaves the node as it was.

## What keeps it right

- The archive can hold commits that a forced recovery gave up. So the leader must have the archive's end in its own log, with the same hash.
- The entries must lead from the hash of the node's own position to that one.
- A restore can add revocations that are in no log. So a state from before a restore is never replayed on.
- After any failure, the node fetches a peer's copy as before.

## Which way is quicker

At first a replay was chosen while the node had missed under one transaction for every 2,000 bytes of its state: an estimate, from 6 µs for a transaction and 300 MB a second for a copy. Nothing looked at it again, so [a slow archive stopped commits](bugs/slow-archive-stops-commits.md) for 33 s where a copy took 2.

| Rule | Flaw |
| --- | --- |
| Copy whenever commits wait for this node | At 400 GB a copy takes 20 minutes, where the replay of a short absence takes seconds |
| A fixed limit on the replay's time | Too long for a small state, or too short for a large one |
| Run both, and take the first | Room for three states, and each slows the other on one disk |
| Give the replay up once it is behind where a copy would be by now | It throws away a replay that is nearly done |
| Give it up once its remaining time exceeds the copy's, for good | A node without room for a copy, or on a narrow link, never comes back, where a slow replay used to end |
| **The same, in both directions** | Chosen. It is `Race` |

The estimate only decides which way begins. A way goes on while its measured pace would end it within the other's whole time and 4 s. It is not judged in its first 4 s, and is credited with 5% of its work, since the first results take longest. The loser is from then on expected to take at least twice as long as the winner, so turns grow and never alternate without end. A copy keeps what it has between turns, and a replay begins again.

At first the 4 s held always. `ArchiveRepairIT` then failed with nine clusters on four cores: a replay of 50 MB from a sound archive was given up after 5.5 s, because the node itself was slow. A change of ways gains little while all other members are up, so the 4 s now hold only while some member is out of reach, and are otherwise 30 s.

The replay's clock leaves out the node's own preparations, such as opening the second engine, which say nothing about the archive. A request to the archive may take only what the rule has left, so no thread needs to be interrupted; an interrupt would close the log's file channels.

On a simulated clock (`RaceTest`), with a copy that is expected to take 1,200 s:

| The copy takes, s | The replay takes, s | Done within, s |
| --- | --- | --- |
| 1,200 | 1,100 | 1,100, by the replay |
| 1,200 | 9,000 | 1,280, by the copy |
| 40,000 | 3,000 | 3,500, by the replay |

## Measured

In one run of three nodes on ten quiet cores, with a million accounts and the archive in a folder, a node had missed 600,000 transfers. It replayed and installed them in 3.2 s, which is 5.4 µs for each with cold code, and was ready 7.1 s after its start.

`ArchiveRepairIT` has a real node catch up in this way, and then again from a peer with the archive gone. The simulator does not run this path.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [storage.md](../docs/internals/storage.md), "Catching up":

A node that is behind its peers' logs replays the archive's log on its own state, or copies a peer's. It begins with the way
that should be quicker, at 6 µs for a missed transaction and 320 MiB a second for a copy. It then measures its pace, and changes ways once the other would
end sooner. A way gets 4 s to show its pace while any other member is out of reach, and otherwise 30 s. An interrupted copy goes on from its last MiB,
or after a restart from its last whole file.
