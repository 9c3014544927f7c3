# `compare` said that replicas with a destroyed file of the record agreed

Kind: wrong answer. State: fixed. It was in no release.

**Found by** a model testing the [record's files](../record-files.md), within an hour of their landing.

**How it showed.** One finished file was overwritten with random bytes on all three nodes. `tidemark compare` printed "They agree", and exited with 0.

**Cause.** It compared the hashes in the files' names, which say what was written and not what the disk now holds. I had left damage to the scrub, but the manual has operators run `compare` to find it.

**Fix.** Each node reads a file against its checksum before it lists it. That is one sequential read, with no decoding and no key order. Damage then starts the repair of that file, as any read's would.

**Test.** `DamagedRecordIT.aFileComesFromAPeerOrFromTheArchiveIfEveryNodeHasLostIt`.
