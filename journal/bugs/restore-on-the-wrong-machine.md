# A restore into the administrator's copy of a node's folder succeeded, and the cluster then started empty

Kind: loss. State: fixed.

## Who found it

A model testing the operator's tools at a67a63e.

## How it showed

The runbook said to restore into `NEW/NODE/node.toml`. The data landed on the administrator's machine, `restore` named
no folder, and the real nodes founded an empty cluster that took writes.

## The cause

Nothing connected the restored data with the node that later started. 0.2.0 had mended the runbook, and a cluster made
by `init --from` refuses to serve without a restore. One made by a plain `init` did not.

## The first fix, in 0.2.0

- `restore` refuses a file inside a cluster's folder unless the node's host is this machine.
- It ties the founding permit beside the file to the restored folder. A copy of that node's files without the data
  cannot help to found a cluster.
- It prints the folder that it filled.

## The test

`SetUpIT.aBackupIsNotRestoredOnTheAdministratorsMachineForANodeThatRunsElsewhere`. It failed without the fix.

## What it cost

One look-up of the node's host. The permit has a second line, and the data folder an empty file `restored`.

## Failed tries and wrong guesses

The first try spent the permit. `LogArchiveIT` showed that the restored node needs it: its vote does not count as intact
until it is first confirmed.

## A copy that was made before the restore

That left one way, on loopback: copy a node's folder, restore into the original, and start the copy. It was called impossible to tell from a new cluster. But both are on one machine,
so `restore` now leaves a note beside its [logbooks](../logbook.md), and that node's permit counts only with restored data. The cluster waits, and the node's log says why.
`SetUpIT.aCopyOfANodesFilesFoundsNothingOnceTheOriginalHasBeenRestoredInto` failed without the note. Each user has a folder of notes, so a restore as another user is not seen.
The service is such another user. `SetUpIT.aCopyOnLoopbackFoundsNothingWithOtherLogbooksEither` was the known issue.
Not chosen: a note beside the witness, or in the service's folder. Root would make that folder, and the service could then not write its own files there.

## The cure

The permit, its tie and the notes are gone. Nodes that start empty wait for an [order](../founding.md), and a copy of a data folder holds none that counts.
`found` refuses to make an empty cluster after `init --from`, or while a data folder on its own machine holds a restore that no node runs on.
The known issue's test passes, and `FoundIT.aRestoreIsFoundedAsAChildOfItsHistoryAndNeverOnEmptyNodes` shows both refusals on real nodes.

A copy of the files on a machine that is no node has [its own page](restore-into-a-copy-elsewhere.md).
