# The copy that `init` advised keeping could not restore the archive

Kind: other promise. State: fixed.

**Found by** an independent tester (a model), who followed that advice at 6c76ee55 and kept only `certs/`.

**Cause.** A restore needs `init --from`, which always read the old nodes' configurations.

**Fix.** It now takes a folder with no nodes, if it is given the machines and the archive. It then knows neither the old nodes' addresses nor their certificates, so the operator must vouch that they are off, and only `--new-authority` shuts them out. The advice is now to keep the whole folder.

**Test.** `InitCommandTest.aCopyOfTheCertificatesAloneIsEnoughForARestore`.

**Cost.** None.
