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
- After any failure, or 20 s without an answer from the archive, the node fetches a peer's copy as before.

A replay is chosen while the node has missed under one transaction for every 2,000 bytes of its state. That is an estimate, from 6 µs for a transaction and 300 MB a second for a copy.

In one run of three nodes on ten quiet cores, with a million accounts and the archive in a folder, a node had missed 600,000 transfers. It replayed and installed them in 3.2 s, which is 5.4 µs for each with cold code, and was ready 7.1 s after its start.

`ArchiveRepairIT` has a real node catch up in this way, and then again from a peer with the archive gone. The simulator does not run this path.
