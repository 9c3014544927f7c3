# A node's `cert rotate` that was killed could not be repeated

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at e81c006.

**How it showed.** Killed between its two files, it said from then on that `node.key` is not the key of `node.pem`. With the key deleted it asked for `--csr`, which nodes refuse.

**Cause.** It read the old key too, to learn the old certificate's hosts.

**Fix.** It reads the certificate alone.

**Test.** `CertCommandTest.aNodesRotationThatWasCutShortCanBeRepeated`, seen to fail without the fix.

**Cost.** None.

**Reported with it, and left as it is.** A second `replace` voids the files of the first. It must, since the first successor may be the machine that is lost. The manual now says so.
