# The archive's reach

**Decided:** `LogReach` alone says how far the log is whole, how far commits are proved, and what was given up. A copy of the state brings the log that the archive lacks. A recovery that was made without the archive says so in its break.
**Still holds:** Yes.

## The problem

Release 0.5.0 stores up to twenty chunks at once, each after its announcement. So a power cut leaves any subset of a round, and "the last chunk" no longer means "the end".
Five places had their own idea of the end, and independent testers (models) found a bug in four of them.

We first let `ArchiveChainsTest` lose any subset of a round's chunks, twins and announcements, and then go on or recover. All 20 seeds failed, most of them in the first round.

| Question | Who asks | Before |
| --- | --- | --- |
| How far is the log whole? | A recovery's new part, restores, retirement, `status`, `sync` | Two walks that differed, and a recovery that made none |
| How far are commits proved? | Take-overs, roll calls, `recover`, the choice among rival clusters | Heads and chunks, but announcements only for one refusal |
| What was given up? | The search for holes, searches by reference | Only a retention's record counted for queries |

The walks of `ArchiveRestore` and `UnbrokenLog` are gone. Commit e416c52b has them.

## A hole at a recovery

| Option | Outcome |
| --- | --- |
| Fill the hole in the old part | Not built. Nodes that were given up may still write there, which is why parts exist |
| Keep the record's shared point, and write the hole into the new part | Not built. Readers would find it, but nothing stored would tell a restarted node where to begin |
| **End the shared log at the first hole** | Chosen. It needs no new record, and costs at most a round that is stored again |

## A hole that stays

A sync could have warned. It fails, because scripts read only its exit code, and it promises that all can be restored. The way out is the existing `archive move --lost`, whose record now means "what is lacking through here is no fault".

What precedes an incarnation's first chunk is no hole, since an archive may be added late and nothing records that. So the loss of the very first chunks shows only if their rows have retired.

A year of chunks takes about 3,000 listings. So a search goes on from where it was, and begins again after twenty times as long as the last one took. In a small archive each sync looks at everything.

## The log that travels with a state

| Option | Outcome |
| --- | --- |
| Refuse a copy while the archive lacks log | Not built. An outage of the archive would keep a replaced node out |
| Reset the log to the archive's end, and append the rest | Not built. The state would be ahead of the log, which every start takes for damage |
| Further files in the checkpoint | Not built. The source needs the room twice just when its disk is filling, and 0.5.0 would hand them to its engine |
| Fetch it in the background after the copy | Not built. The node would serve before it had the log, and the operator would go on to the next disk |
| **Fetch it just before the install, into files that only the archiver reads** | Chosen. To the archiver the log is simply longer |

An empty node cannot know whether its peers all run this release. So the request travels beside a hold, which 0.5.0 answers with nothing.

A source whose log is damaged gives nothing either. Catching up comes first, and the search for holes names what may follow.

## A recovery under a waiver

When the archive returns, it has commits beyond the cut. That is also so after a recovery that named them, and the nodes must tell the two apart.

| Option | Outcome |
| --- | --- |
| Refuse `recover` under a waiver | A cluster that has lost its archive and a majority could never go on |
| Only report it | The manual promises a stop, and banks would go on paying from balances that lack payments |
| A note on each waived node's disk | A node that is replaced meanwhile has none, and would record the recovery |
| Remember what was named, and stop otherwise | The old side of a partition may archive more after any order, so a sound recovery could be stopped again and again |
| **One more byte in the break's entry** | Chosen. Every node has that entry until the archive has recorded the recovery, and 0.5.0 reads only the first eight bytes |

Floors could not carry the finding, as a break frees the log of all earlier floors by design. Each node halts on its own look at the archive, as for a take-over, and the next recovery lifts that.

## Wrong guesses

We expected the refusal for two missing announced chunks to be needless once a take-over had to name them. It also covers announcements that are damaged, so it stays, and only a rehearsal passes it.

Nothing here was timed. A node without a leader makes one more listing at each look.
