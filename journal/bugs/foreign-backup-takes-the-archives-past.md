# Another cluster's backup, restored after `init --from`, took the folder's archive for its own past

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at e81c006.

**How it showed.** Staging was refreshed with `init --from staging` and a backup of production. Its feed gave staging's old transactions under production's IDs.
With one bit flipped in the new copy of the state, a restore from the archive exited with 0, and had staging's rows in place of production's.

**Cause.** The restore kept the backup's term history under the other cluster's ID. Both had IDs in term 1, and the archive's objects are matched by term and sequence number.

**Fix.** After `init --from`, `restore` refuses a backup of another cluster, before it touches the data folder. It advises that cluster's folder, or a plain `init`. A backup of 0.1.0 brings no IDs along, and is still taken.

**Rejected.** To refuse only if the archive has objects. They can be copied in later, and the old cluster's clients would still be told that their IDs are Committed where those name other transactions.

**Test.** `RestorationTest.aSuccessorTakesOnlyABackupOfItsOwnCluster` failed without the fix.

**Cost.** A cluster that is filled from another's backup cannot keep its own certificates. One that was restored so before the fix is not repaired.
The backup that a cluster was itself filled from is refused too after `init --from` that cluster, whose folder does not know its origin.
So if it is lost before it has a backup of its own, all its certificates must be issued again. A model testing the operator's tools showed that at 2435b1c.
