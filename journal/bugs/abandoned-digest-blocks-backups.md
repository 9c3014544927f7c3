# An interrupted `compare` went on at the nodes, and blocked backups

Kind: crash or hang. State: fixed.

**Found by** a model testing the operator's tools at a67a63e, on one node with 8 million keys.

**How it showed.** After three interrupted runs, `backup` failed with "the node stopped sending the backup".

**Cause.** A digest was one task that nothing cancelled, on the threads that the same identity's backup needs.

**Fix.** In 0.2.0 `compare` asks for 32 MiB at a time, and the original case passes. But `GET /v1/digest` and 0.1.0's client still asked for the whole state in one task.
A digest now looks every 1,024 rows whether its caller is still there.

**Test.** `BackupTest.aDigestEndsOnceNobodyWaitsForIt`, which needs the fix to compile. On a real node with 8 million keys, six abandoned digests over HTTPS made `backup` fail without the fix, and not with it.

**Cost.** None.
