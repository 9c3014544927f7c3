# Copies of the founding permits could found an emptied cluster again

Kind: loss. State: partly fixed.

**Found by** the model that built the permits, by reasoning. The simulator shows it.

**How it shows.** Within 14 days of `init`, all data folders are emptied, and the nodes' files are installed again from a copy made before the
first start. The cluster takes writes on an empty ledger. One sound disk that has had a leader is enough to prevent it.

**Fix.** Only a confirmed node leaves a witness or a [logbook](../logbook.md), so a permit beside either is a copy, and is ignored. One machine that has kept
its system's volume makes the whole cluster wait, rebooted or not. So does an archive.

**What stays open, and why.** If every machine is installed afresh, and there is no archive, no byte that a node can read differs from the first start, which must succeed with no further step.
The administrator's own folder may be such a copy too, so a founding that asked the administrator's machine would only move the question there. Only a person could answer it, by a new step in
setting up every cluster, which would break every script that follows the manual of 0.1.0.

**Tests.** `LostDisksTest.copiesOfTheFoundingPermitsFoundNothingBesideAWitness`, `norAfterAReboot`, and on a real node `LostMajorityIT.norDoesOneWhoseMachineHasSeenItHoldMoreOrFoundTheCluster`.
Each fails without its fix. `LostDisksTest.norOnMachinesThatAreAllInstalledAfresh` is marked as a known issue.

**Cost.** A saved `init` folder founds a cluster only once on the same machine.

**Wrong guess.** This page said that a node may write nothing outside its data folder. The service has a cache folder.
