# A hung archive kept a damaged node from asking its peers again

Kind: hang. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** A node met a bad bit while its peers were silent and the archive's mount hung. Two minutes after the peers were back, it had not asked them.

**Cause.** A repair read the archive with no deadline, on the one thread that fetches. Only the catch-up had one.

**Fix.** The catch-up and both kinds of repair read through `ImpatientStore`, which gives each request 20 s. What was fetched stays for the next try.

**Test.** `ImpatientStoreTest`.

**Cost.** An archive that takes over 20 s for 8 MiB cannot repair a node. Up to 64 threads stay with requests that hang.
