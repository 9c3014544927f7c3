# An empty replica at the peak

**Decided:** A node puts its cache and its tree off by how far it is behind the leader. One that lacks nearly all of a long log asks for a copy of the state as well, and the log waits while that arrives.
**Still holds:** Yes.

## The problem

On [seven machines](release-on-seven-machines.md#the-drill-at-300-million-keys), with 300 million keys at 90,000 transactions a second, an empty replica had not caught up when the disks filled.
In one try it slowed from 190,000 a second to 140,000 while it was 6.5 million behind. In two others it replayed the import from the leader's log in 140 to 160 s, where a copy should take about 100.

## What the cache waits for

We had thought that the node stopped resting its cache once it had what was committed when it was confirmed. The code did not do that: a node that stays far behind turns clients away, and so went on counting its backlog.

But it [counted only its own log](back-at-full-size.md#what-waits-for-a-backlog), on the guess that cores are free whenever that is short. The leader sends about 210,000 transactions a second at most, and a flush can take 226,000.
So a replica that does well has no backlog of its own, and the survey and the tree then begin. That cause is by reading, as the run's samples were not kept.

It now counts up to the watermark that the leader has announced. The cost is that a node behind a narrow link leaves its cores idle, and fills its cache only once it is within 200,000 transactions.

`BacklogTest` withholds the entries from a node that has just started, and from one that had caught up. Both fail on the old count.

## The log or a copy

The protocol is frozen, and a heartbeat tells only how many transactions the leader has.

| Option | Outcome |
| --- | --- |
| The leader says that it has trimmed its log | Not built. It cannot see whether a copy comes, so without one the replica waits for a timeout, or for ever |
| Go by the number of transactions | Not built. The import of 300 million keys has only 27,000 |
| Ask a peer for the size of its state first | Not built. The only such call makes the peer flush and take a checkpoint, also in a small cluster |
| Replay and copy side by side, and take the first to end | Not built. They share the link and the cores, and need the disk twice. The log also arrives well before it is applied, and a checkpoint that the log has passed is not installed |
| **Begin the replay, judge the rest by its first 32 MiB, and hold it only while a copy moves** | Chosen |

A node asks for the copy once, if all of this holds:

- It is unconfirmed, so no commit can be waiting for it.
- It lacks four fifths of the transactions, and about 1 GiB of log. That is 11 s of the leader's ration, so small clusters never ask.
- Its own state is at most a quarter of that. A node that has the import and then misses half a minute of the peak lacks nearly all transactions too, and must not copy 8 GB for them.
- The archive, if there is one, has been seen to hold seven eighths of that log. The first version lacked this rule. An independent tester (a model) then replaced all disks in turn during an outage of the archive, and no node kept the log that it lacked.

It asks for "nearly all" and not for an empty log, so that a restart during the copy goes on with it.

From the first chunk the follower appends nothing, and acknowledges as one that is not yet aligned. To the leader that is a known state, in which it repeats nothing. The rules for voting and answering are untouched, and the checkpoint is vetted and installed as any other.

| What goes wrong | What it costs, against a plain replay |
| --- | --- |
| No peer offers a copy, or the disk has no room | Nothing, as the log never waited |
| The chunks stop | The copy's time so far, and 2 s. It is tried five times at most |
| The copy would end later than a replay that began now | At least 30 s, since no pace is judged sooner |

A replay is taken to build 48 MiB of state a second. On the seven machines the import's 7.7 GB took 140 to 160 s, and copies ran at 90 to 127 MB a second.
A leader keeps its log only for a follower that advances. So the replica asks it to keep all of it during the copy, and can still fall back on it.

## Measured

Three small nodes on a busy machine had 1,500 rows of a megabyte, which pack to a tenth. A replaced node was confirmed 3.3 s after it found the leader, and all three agreed.
That is one run. The ration alone would make a replay take 15 s, which was not run.

`EmptyReplicaTest` has the decision, and `TransfersTest` and `OptionalCopyTest` the fetch. In the simulator's random seeds no peer gives such a copy.

## Left as it is

- A node that copies a log in a roll call, with no leader, still replays it.
- A node that is stopped during the copy, and no longer asks for one when it starts, keeps the fetched files until its next start after that.
