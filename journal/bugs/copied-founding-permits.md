# Copies of the founding permits could found an emptied cluster again

Kind: loss. State: partly fixed.

**Found by** the model that built the permits, by reasoning. The simulator shows it.

**How it shows.** Within 14 days of `init`, all data folders are emptied, and the nodes' files are installed again from a copy made before the
first start. The cluster takes writes on an empty ledger. One sound disk that has had a leader is enough to prevent it.

**Fix.** Only a confirmed node leaves a witness, so a permit beside one is a copy, and is ignored. One machine that has not been rebooted now
makes the whole cluster wait.

**What stays open, and why.** Once all have also been rebooted, every file on every machine is as it was before the first start, which must succeed. A node may
write nothing outside its data folder but the permit itself. Closing that takes a founding for which the administrator is online, and so a new step in setting up
a cluster. It was not built.

**Tests.** `LostDisksTest.copiesOfTheFoundingPermitsFoundNothingBesideAWitness`, which fails without the fix, and `norAfterAReboot`, marked as a known issue.

**Cost.** None.
