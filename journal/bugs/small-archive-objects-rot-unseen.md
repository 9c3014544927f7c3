# A damaged revocation in the archive blocked every restore, and a damaged list of a copy stopped the retention

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** One bit was flipped in each. No node noticed the first, even after a restart, and both kinds of restore failed on it. Each pruning failed on the second.

**Cause.** A revocation's name passed for the object. The retention read every list, and gave up at a bad one.

**Fix.** Each node reads the revocations at its start, at each `sync` and every minute, and writes a damaged one again. A restore that meets one still stops, since
it cannot tell who was revoked, but says how to go on. The retention passes over a list that it cannot read, and deletes it in its turn.

**Test.** `ArchiveTest.aRevocationThatIsDamagedIsWrittenAgain` and `ArchiveRetentionTest.aDamagedListOfACopyDoesNotStopTheRetention`.
The first was seen to fail when the object is not written again. It calls the repair itself, so `LogArchiveIT` now has running nodes do it.

**Cost.** One small read for each revocation, node and minute.
