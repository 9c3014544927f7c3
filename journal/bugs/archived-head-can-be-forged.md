# Nodes went by heads in the archive that no node had signed

Kind: security. State: fixed.

**Found by** a model that read what the journal admits. It was not shown on real nodes.

**How it showed.** By reasoning, a holder of the archive's key could store a head or a chunk beyond the log's end, and the cluster would stop as being behind its archive.

**Cause.** Only `sync` and a restore checked signatures.

**Fix.** A node checks the signature of all that it reads for its own work on the archive. What fails counts as damaged, so it is reported, and replaced or passed over. On an upgraded cluster the node's own term history says from where on a signature is due. A signature still counts after its certificate is revoked.

**Test.** `ArchiveKeyTest.aNodeGoesByNoHeadThatANodeHasNotSigned`.

**Cost.** One hash and one signature's check for each object that a node reads back.
