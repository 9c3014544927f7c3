# A healthy cluster's first start advised `archive move`

Kind: promise. State: fixed.

**Found by** an independent tester (a model), at five first starts of six on real nodes of 0.4.0.

**How it showed.** Two of three nodes logged that the archive "is not there", and advised `tidemark archive move`. A second later all was well.

**Cause.** One founder begins the archive. The others looked for it first, and reported what they found.

**Fix.** A node of a founded cluster that has never used an archive reports its absence only after 10 s. It treats the archive as not reached meanwhile, as before. Any other fault is reported at once.

**Test.** `FoundingTest`, whose first case failed before.
