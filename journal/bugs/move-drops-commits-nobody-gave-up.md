# A move dropped archived commits that nobody had given up

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0 with a bucket.

**How it showed.** A machine was set back to an image that could not reach the bucket. The operator waived the wait, and moved the archive from a machine that could reach it. Every command passed, 20 Committed writes were Invalid, and the new place had none of them.

**Cause.** The move took the status Invalid to mean that a recovery had given a commit up. For an archived commit, that status proves a fork.

**Fix.** A move [judges no commit](../moves.md), so the nodes meet the fork in the new place and stop. `move --lost` would have dropped the same proof. It now refuses an old place that it can read, unless a node reaches the archive and none has stopped. It also carries the notes of forks over.

**Test.** `ArchiveMoveTest.commitsThatTheClusterLacksStopItInTheNewPlace`, `aPlaceThatNoNodeHasComparedWithItsLogIsNotGivenUp` and `aForkIsRememberedWhenTheArchiveIsGivenUp`.

**Cost.** An archive that only the operator's machine can reach must be copied, and cannot be given up.
