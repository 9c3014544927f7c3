# A node with a stalled disk showed new payments under withdrawn rights

Kind: security. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** A revoked bank and a former grantee read payments that were made afterwards.

**Cause.** Rights were read at the durable position, and data at the watermark.

**Fix.** 0.2.0 had mended it. `Access` reads both at the watermark.

**Test.** `StalledDiskIT.rightsAreAsNewAsTheDataAndTheFeedSaysThatItIsStuck`. It was not run with the fix removed.

**Cost.** None.
