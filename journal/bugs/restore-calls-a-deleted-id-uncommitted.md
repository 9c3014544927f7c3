# `restore` said that an ID was not Committed, when its log was deleted or missing

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools, as a lead that it had not run.

**How it showed.** In the tests below: "the archive has no Committed transaction 1.3; its last is 1.168", both after the retention had deleted it and with its chunk removed.

**Cause.** One message served for every ID that no chunk held.

**Fix.** The last chunk's term history says whether the ID was Committed. If so, the message says that a chunk is missing and names the ID before it, or that the log begins later and names the oldest copy. For missing last chunks it goes by the receipt.

**Test.** `ArchiveRetentionTest.aRestoreToWhatItHasDeletedSaysSo` and `MissingEndTest.aRestoreToAnIdInAMissingChunkSaysThatItIsMissing`, seen to fail without the fix.

**Cost.** None.
