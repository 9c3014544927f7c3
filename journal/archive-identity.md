# Whose an archive is

**Decided:** an archive names the history that writes to it. Only a founding, a restore, the upgrade or `archive move` writes that name, and a restored cluster only reads until an operator lets it take over.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Release 0.2.0 guessed three things about [its archive](archive.md), and each guess lost data.

| Question | The guess | How it failed |
| --- | --- | --- |
| Is this empty place new, or not mounted? | The node's permit and bookmark, and then a vote of the majority | It took [three](bugs/empty-mount-point-is-filled.md) [separate](bugs/joining-node-fills-an-empty-mount-point.md) [fixes](bugs/founder-archives-to-its-own-disk.md), and a changed `url` still [stranded the retired rows](bugs/new-archive-strands-retired-rows.md) |
| Which incarnation is the real cluster? | The newest, unless an earlier one wrote last | [A rehearsal became the real restore](bugs/rehearsal-becomes-the-real-restore.md) |
| Where did the log end? | One receipt, overwritten after each chunk | [A write-once bucket kept the first one](bugs/write-once-bucket-hides-a-missing-end.md) |

Two pairs of tests left the same objects in the archive and needed opposite answers. No better guess could pass both, so the archive needed one more fact, and only an operator has it.

## The identity

It is a few small objects, each written once. Who may write follows from their names alone, so one listing decides it, and a flipped bit cannot lock a cluster out.

| Who makes it at a founding | Verdict |
| --- | --- |
| The administrator's machine | It often cannot reach the place: a folder is mounted on the nodes, and a bucket's credentials are theirs |
| Every founder | Each one whose mount is missing would begin an archive of its own |
| A majority's vote, as before | It cannot tell a founding from a changed `url`, or from a share that all nodes have lost |
| **One founder, once, on the founding order** | Chosen. At most one place ever gets the identity, and for all others an empty place is down |

The price is that this founder may be the one with a missing mount or a wrong key, which the vote would have outvoted. The other nodes then report the archive as down and keep their logs.
Nothing retires, and `archive sync` fails, until a majority of the voters [reach the same place](#no-archive-is-its-own-witness). So it costs an operator's attention and no data. A cluster of one has nobody to compare with.

That proof is also what lets a larger cluster [fill a hole](bugs/leader-alone-vouches-for-a-hole.md).

## Take-overs

| Option | Verdict |
| --- | --- |
| Write by default, with a flag for rehearsals | Whoever forgets the flag poisons production in silence |
| Refuse a restore that names neither | It breaks every rehearsal's script, and adds a question in the worst hour |
| **Read by default, with `--take-over` for the real one** | Chosen. Whoever forgets it is told by `restore`, `status`, the alert and `archive sync`, and can take over later |

`archive sync` fails on a cluster that only reads. Letting it pass would keep more rehearsal scripts running, but a script that forgot `--take-over` would then be told that its payments are safe.

A take-over's record stops the parent, orders the incarnations for later restores, and bounds their first term from below. It is also the word that the retention needed to [delete the parent's objects](bugs/retention-spares-earlier-incarnations.md).
An archive of 0.2.0 has no such records. Where two of its incarnations each hold what the other lacks, a restore now asks the operator.

## A head for each chunk

The writer and each reader store a head under a name of its own, and the names count down, so that one short listing finds the newest. A chunk counts as archived only once its head is stored.
The head has the log's position and hash, which gives a restore its end, gives a starting node its floor, and lets any log with that position [rewrite an unreadable chunk](bugs/unreadable-last-chunk-stops-the-archive.md).

A head carries the node's signed note, as clients get it. Nodes do not go by that signature, but by the archive's own seal. Whoever has the archive's key could forge the chunk itself, and a floor that depended on the signature would vanish when its certificate was revoked.

After a roll call the cluster waits for that floor, where 0.2.0 gave up after 3 s. A power cut with the archive down therefore needs an operator now, who runs `archive waive`.

## No archive is its own witness

The first version left four gaps with one cause: it judged a place by what was in it. An emptied place looks new, a copy looks like the original, and an archive that has lost its last chunks with their heads looks whole. Each now has evidence from elsewhere, or from earlier.

| Question | The evidence |
| --- | --- |
| [Is this empty place the parent's?](bugs/rehearsal-occupies-an-emptied-archive.md) | The parent's URL, which `init --from` hands to the restore |
| [Did the log go further?](bugs/write-once-bucket-hides-a-missing-end.md) | The reach that `archive sync` and `status` note in the cluster's folder, handed on in the same file |
| [Is this place a copy?](bugs/stale-copy-passes-for-the-archive.md) | A new token, which a majority of the voters must read |
| [What did an unreadable last chunk hold?](bugs/unreadable-last-chunk-stops-the-archive.md) | Its announcement, which is stored before the chunk |

| Proof of a shared place, by reasoning | Verdict |
| --- | --- |
| Another node's head, as at first | A copy has one |
| Another node's head that is newer than the reading | A bucket that is replicated one way has those too, and a quiet cluster makes none |
| A token that the others find by listing, and answer in the archive | Every node would list every second, and a sync would wait for that |
| **A token that the others are asked for over the peer links** | Chosen. It takes a majority, since a whole region may mount the same copy |

A head before the chunk, in place of an announcement, would have made every restore refuse whose cluster died between the two.

## Cost

A chunk costs up to four small puts in place of one, and each look at the archive lists the identity and the newest heads. None of that is on a commit's path. It was not timed.
Heads stay until the retention deletes their chunks.

## What is left

- If all nodes are lost, and the archive loses chunks and heads from after the folder's last `sync` or `status`, it looks like that of a cluster which stopped earlier. Clients' heads then get `LOST`.
- An unreadable last chunk that 0.2.0 wrote, or whose head and announcement are both gone too, still keeps a node waiting that has not read it. `archive move` leaves it behind.
- The parent learns of a take-over from the archive or [from its successor](bugs/replaced-cluster-is-not-told.md). What it commits until then is not in its successor.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [archive.md](../docs/archive.md), "Whose it is":

- An archive has an *identity*, which names the history that writes to it. Only a founding, an `archive move` and a restore make one: a restore with `--take-over`, or a rehearsal to which `init --archive` gave an empty place of its own. What came before a restore stays in the parent's place, where the `retention` deletes it only if that is the same place.
- A copy of an archive has the same identity. So a node proves its place by storing a token there, which a majority of the voters must find with their own URL and key. It does so half a minute after its start and then hourly, and `status` names a node that fails. No row retires, and no `sync` succeeds, without a new proof.
- A lone voter has nobody to ask. Its proof fails if the folder is on the file system of its data or of the machine's root, as a mount point is while nothing is mounted on it. For a trial, give `--own-disk` to `init` or `archive move`. That sets `own_disk = true`, and `status` and `sync` then only warn.

From [archive.md](../docs/archive.md), "When it fails":

- *Has a file that is named like a record of its identity, but was not made with its key:* Passes over it. `sync`, and a restore to the end or to a time, refuse and name it.
