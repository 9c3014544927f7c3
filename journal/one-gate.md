# One way to take over, behind one gate

**Decided:** every restore is a `--take-over` or a `--rehearsal`, for good. Nothing else takes over. One pure function judges each take-over, before the load and after it.
**Still holds:** yes.
**Superseded by:** nothing. It replaces the late take-over of [whose an archive is](archive-identity.md).

## The problem

Release 0.4.0 had four ways to make a restored cluster real: `restore --take-over` from an archive, the same from a backup, `found --take-over`, and `archive take-over` on a running cluster.
Only the first compared the restored point with what else was known, and only without `--to`. An independent tester (a model) lost 20 archived payments through each of three others, with exit code 0, and turned 20 `LOST` ones back into Committed.
Each earlier fix had added a comparison to one way: `compareEnds`, `compareHistories`, `lossAfter`, `requireItsEpochAt`.

## Options

| Option | Verdict |
| --- | --- |
| Add the comparisons to the other three ways | A running cluster has committed its own writes meanwhile, so a refusal leaves two live histories. Asking the old nodes works only if all are alive, and then `replace` loses nothing anyway |
| A numbered manifest with conditional writes | It settles a race in one place. Our losses came from mirrors, moves and successors in other places, and every stored archive must still restore |
| **Remove the late ways, and judge the rest in one place** | Chosen. It also deleted the questioning of old nodes, three fields of the greeting, a background job and a call on each interface |

## The gate

`RestoreGate.judge` takes the restored point with its terms, and one piece of evidence from the folder and from each archive in reach: the last commit that it knows, its recoveries, and its take-overs.
The places are the source, the new cluster's own, and every place on the way from the parent's last known one through moves and successors.

Three first guesses were wrong, and were caught on paper.

- **"A commit is lost if its ID is above the restored one."** A cluster that 0.4.0 restored beside production has terms in the millions of millions. Its backup is above every commit of production, and lacks them all.
  So the test is whether the restored terms contain the commit. A commit that they lack is excused only by a recovery in that history, or by a take-over that some archive records.
- **"Reading the last place of a chain is enough."** If the last successor never ran, the commits are in the place before it. Every place on the way is read.
- **"Record the take-over after the restore has finished."** If that write failed, 0.4.0 advised the late take-over. Without it, a node would have started as real with nothing recorded.
  The record is now written before the data folder is marked as restored, so a failure leaves a node that cannot start, and the restore is repeated.

`--give-up` must be exactly the last lost ID. Any higher ID would have let a script pass `99999999999999.1` for ever.
`--to` alone does not do, since it says what is kept and not what is lost: in one of the tester's finds, `--to` named the very end of the source.

A folder knows the term of the last recovery but not its cut. If no archive has that cut either, any earlier point may have been given up, so it needs `--given-up`.

## What the first hour of testing found

An independent tester (a model) and the model test of chains found three gaps, all in what the gate was told and none in its rule.

- The old cluster's archive had to be readable only for a backup, as in 0.4.0. With it unmounted, a take-over from an older mirror needed no option, and dropped 20 payments. Now every take-over needs it, or `--old-archive-lost`.
- "A take-over that some archive records" was too wide. A rehearsal with an archive of its own records one there, and that excused production's commits. Now a record excuses only the commits of its own place, unless an operator ordered it.
- If the archive had moved to a place that was then lost, the old place could not be taken over at all. A move and a successor are now followed by one rule.

The tester then found three more, of which two came from letting a rehearsal have an archive of its own.

- A folder that was made from a rehearsal's folder led to that archive, which knows nothing of production. A take-over of production's backup then dropped 20 payments unasked. It now needs the right folder, or `--old-archive-lost`.
- A revocation that was only practised became real when the take-over used the rehearsal's place. Such a place is refused.
- A restore that was run again from the same folder, with its own archive unmounted, dropped what its first run had committed. The parent's place shows that this incarnation left it, so the own place must be in reach.

The first mend knew a rehearsal's place by its lack of older objects, which missed one that `archive move` had filled with a copy of production's. The mark in its log now counts too.

A seventh find revived payments that a successor had given up. The gate wanted one place to show that the successor had been declared and had run, which a lost or restarted archive does not. Now any known commit of that successor shows it, and its cut is also read from the terms in its log.

A rehearsal that writes to no archive at all would be the simpler rule. It needs a node that starts without its archive, and archives of 0.4.0's rehearsals would remain.

## Saying the ID before the load

A restore to a time used to find its cut during the replay. To print it first, `TimeCut.find` searches the log by halves, about 30 chunks for a billion transactions.
It counts missing log as early and may err in the unordered dates of 0.2.0, so the replay still decides, and the gate is asked again with its result. The same search refuses a time before the first transaction.
A backup's header has no date, so its date is printed after the load.

## What it costs

Nearly every real restore from a backup now needs a second run with `--give-up`. A cluster without an archive needs `--old-nodes-stopped` too, which it did not before.
A revocation that the old cluster archives during the load is no longer taken up, since its nodes are vouched to be off.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [backup.md](../docs/backup.md), "Real or rehearsal":

- A restore also prints the date of the last ID that it keeps, for a backup only after the load. It asks the old cluster's folder and every archive in reach, those of earlier successors included, and asks again after the load.
- An old node stops within seconds of reaching the archive, and stays stopped through a restart. The new nodes also tell it directly, on its peer port, for 30 days.

## The finders' scripts, on the finished gate

At 4af46e8f, the 13 scripts that had shown losses and wrong answers all held, and so did their controls. Six had to be adapted to the new options, and an independent reviewer (a model) read those.

- Two only show that the late take-over is gone. The retention after `archive move --from` is no longer reached by its script.
- Three controls now pass `--give-up`. A backup is itself an act of the audit trail, so the archive is always at least one commit past it.
- The scripts take any failure of the restore for a refusal. The reviewer read the four refusals, and each was for the right reason.

## Old keys are no lost archive

A refusal used to advise `--old-archive-lost` for any archive that could not be read, even if only the folder's keys were old. The option then dropped all that this archive knew. The model test of chains had met that, and avoided giving the option with old keys.
Now a key that is missing, or that its service does not unwrap, refuses a take-over whatever the options, and the chains give the option with every old file of keys. Without the fix, 7 of 150 chains then lose a commit or a revocation. If the key is gone for good, the operator must put the archive out of reach, which nobody does by mistake.
