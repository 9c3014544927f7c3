# Repair from the archive

**Decided:** a node whose state is damaged, and that no peer can help, rebuilds it from the archive and keeps its own log.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

If [every state had lost the same kind of data](bugs/every-state-is-damaged.md), and the logs were trimmed, the nodes waited for ever. A lone node exited.
The only way out was a restore. That takes an operator, makes a new cluster, and loses the commits that were not yet archived, although the nodes' logs still hold them.

Yet nothing was missing. A node trims its log only after the archive has it, so the archive and the log together always reach from a copy of the state to the last commit.

## Options

| Option | Result |
| --- | --- |
| Read more out of the damaged states | Tried for 0.2.0. The prototype built a state that lacked 120 of 300 request IDs. It also cannot help where a row is gone on every node |
| Restore to the archive's end | Not built. That end can lie beyond the node's log, which would then have to be reset, and it replays from the archive what the local disk has |
| Restore exactly to where the node's log begins | Not built. It fails if the archive was added late, or its retention is shorter than the node's log, since every copy is then newer than that point |
| Take the newest sound copy that the node's log reaches, and replay the archive only up to where that log begins | Chosen |

The result goes the same way as a peer's checkpoint: it is staged beside the damaged state, and the node opens its storage again and replays its own log.
The log and the vote never change, so consensus has no new case. The reading is `restore`'s own code.

## Traps

Each was found by reasoning, before the first run.

- **Equal IDs do not show one history.** A cluster that has gone back gives IDs out again. The node carries its own running hash through an archived chunk, and compares it with the chunk's.
- **A restore's mark is in no log, and can add revocations.** A replay from the parent's copy across the mark would let a revoked bank in again. So a restored cluster takes only a copy from after its mark.
- **The node's log may have rotted where the old state had passed it.** Replaying that part would cut the log there, and on a lone node lose all after it. The node reads that part before it gives up the old state.
- **A log that may have lost entries is no base for this.** The damaged state could be the only holder of those commits, so it stays until the log is confirmed.

`ArchivedStateTest` covers the first two. `ArchiveRepairIT` covers the last two.

## What it costs

It needs room for a second state, because the damaged one is never given up for an archive that may yet fail. Peers get 5 s to answer first, so a node that starts long before
its peers may fetch from the archive what they could have given. A lone node whose state cannot be opened no longer exits: it stays up, so that `status` can say why it serves nothing.

`ArchiveRepairIT` runs it on one and three real nodes, with states of about 24 MB. It has not been run on a large state, or against S3.

## What is left

With no archive, and a row gone from every state, nothing can bring the row back. Nodes that cannot open their states stop, keep their files, and say so in `status`.
The first version let a node whose state still opens serve on, and a test on real nodes showed `status` with "Writes possible" beside "CANNOT BE REPAIRED".
But such a state gives no backup, so the restore that must follow would lose each of those writes. Without an archive, such a leader now takes no writes. It still serves the rows
that it can read, so that they can be saved. With an archive that is only out of reach it goes on, as its log keeps every commit until the archive has it.

## One missed answer cost a whole copy

A node that catches up from the archive first asks the leader whether its log has the archive's end. It used to ask once. On a busy machine, a node that had just started asked before its link for calls was up,
gave the archive up, and fetched a peer's whole state. `ArchiveRepairIT` failed on that once. The node now asks up to ten times, half a second apart.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Damaged data":

- What a node does when each of these is damaged:
- *A [file of the record](../docs/internals/storage.md#the-record):* Serves on, hands over if it leads, and replaces only that file: from the rows that are sound in its own and its peers' copies, or from its log, or from the archive. If three tries fail, it goes on as in the next row.
- *The state, as a read, the check of cold files or a peer finds:* Serves on, hands over if it leads, and fetches a peer's state. It then closes its connections for a moment.
- *The state, so that it cannot be opened or written:* Rebuilds it from its log, if that reaches back to the start. Otherwise it fetches one, and meanwhile votes and takes entries but serves nothing.
- *Every node's state:* Puts one together from the rows that each can still read, and its log. That takes room for a second state, and keeps no history.
- *A table of recent writes, with no sound peer:* Does the same, and takes that table's writes from its log.
- *A state that no peer can replace, or a lone node's:* Takes the archive's newest sound copy that its log reaches, then the archive's log up to where its own begins, and then its own. That loses nothing, and takes room for a second state.
- *The log:* Cuts it there, and catches up before it votes. Damage to what the state already holds costs nothing.
- *The log, as its files are deleted by hand:* Links back each file that its state has not flushed, from `unflushed/`, both while running and at a start. Nothing Committed is lost. If `log/vote` went too, a lone node or a majority needs `recover` after its next start.
- *The log, as a file is deleted from both `log/` and `unflushed/`:* Catches up before it votes again. A lone node or a majority serves nothing, and may have lost all from that file on.
- *The log, so that one sector or file cannot be read at a start:* Likewise, but keeps what it cut until it has a peer's entries or you run `recover`. If the error passes first, it logs that the part "can be read again" and takes it back. The disk still counts as lost, so a lone node or a majority needs `recover`, which then loses nothing.
- *The log, so that several of its files cannot be read at a start, or its only one, or reads fail now and then:* Exits and changes nothing, as the disk may come back. If it does not, start the node on an empty folder.
- *The log, so that a running node can read none of it:* Hands over after 10 s if it leads and another voter has caught up, and trims nothing, as the disk may come back.
- *The log, so that it no longer reaches the state:* Keeps the state, and does likewise. Only if the file `flushed` and its companion `flushing` are lost too, it moves both to `damaged/` in its data folder, and starts empty.
- *`revoked`:* Lets only administrators in until it has caught up.
- *`pins`:* Keeps all history for the longest lease of a pin, so that audits can pin again.
- *`addresses`:* Goes by its `node.toml` until its state or a peer tells it the rest.
- *`callers`:* Ends no roll call for 10 s, in which those machines call again.
- *Both `pending-0` and `pending-1`, or both `notices-0` and `notices-1`:* For a day, gives each client a [notice](../docs/api.md#reads), since a Pending write may have been undone. Its `txid` has term 0.
- *Both copies in its logbook:* Counts its disk as lost after a reboot, and catches up before it votes.
- `status` names a node that awaits a copy. If a file of a lone node's state can be read again, it finds that out within a minute.
