# Nodes went by heads in the archive that no node had signed

Kind: security. State: fixed.

**Found by** a model that read what the journal admits. It was not shown on real nodes.

**How it showed.** By reasoning, a holder of the archive's key could store a head or a chunk beyond the log's end, and the cluster would stop as being behind its archive.

**Cause.** Only `sync` and a restore checked signatures.

**Fix.** A node checks the signature of all that it reads for its own work on the archive. What fails counts as damaged, so it is reported, and replaced or passed over. On an upgraded cluster the node's own term history says from where on a signature is due. A signature still counts after its certificate is revoked.

The first version kept the authorities that it had read at the start. An independent tester (a model) gave running nodes certificates from a second one, and they stopped archiving. The file is now read again when a signer is unknown.
A signer that stays unknown makes the archive count as down, and not the object as damaged, since an old image may only lack that authority. So a forger can still halt the archiving, though not the commits.

**Test.** `ArchiveKeyTest.aNodeGoesByNoHeadThatANodeHasNotSigned`.

**Cost.** One hash and one signature's check for each small object. The first version also hashed every chunk and piece as it was read back, and tests whose nodes run without the optimizing compiler timed out on a busy machine. A chunk that agrees with the node's own log is now checked only by the rereading.
