# Copies of the founding permits could found an emptied cluster again

Kind: loss. State: fixed.

**Found by** the model that built the permits, by reasoning. The simulator shows it.

**How it shows.** Within 14 days of `init`, all data folders are emptied, and the nodes' files are installed again from a copy made before the
first start. The cluster takes writes on an empty ledger. One sound disk that has had a leader is enough to prevent it.

**First fix, in 0.2.0.** Only a confirmed node leaves a witness or a [logbook](../logbook.md), so a permit beside either was a copy, and was ignored.
That left machines that were all installed afresh, with no archive: no byte that they could read differed from the first start.

**Fix.** Permits are gone. An administrator's [order](../founding.md) names each disk's random ID, so it is void on any other disk.

**Tests.** `LostDisksTest.aReplayedOrderFoundsNothingOnMachinesThatAreAllInstalledAfresh`, which was the known issue `norOnMachinesThatAreAllInstalledAfresh`.
On real nodes, `FoundIT.reinstalledMachinesWaitAndNeverPassForTheOldCluster`. The planted bug is `order-fits-any-disk`.

**Cost.** One more command in setting up a cluster on several machines.

**Wrong guesses.** This page said that a node may write nothing outside its data folder; the service has a cache folder.
It also said that asking the administrator's machine would only move the question there. It does move it, but to a place that can remember the answer.
