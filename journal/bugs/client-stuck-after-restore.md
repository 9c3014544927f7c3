# After a restore had lost its write, every read of a Java client failed

Kind: hang. State: fixed.

**Found by** a model testing the clients, as a lead.

**How it showed.** Each read named the lost write as `after`. For `LOST` this was mended with the [rule for own
writes](../own-writes.md). For `NOT_FOUND`, which a cluster says of an ID from before its first term, it was found by reading.

**Cause.** The client never forgot its newest Committed ID.

**Fix.** One read fails with that error, and the ID is then forgotten.

**Test.** `ReadsTest.aWriteThatARestoreLostFailsOneReadAndNoMore`. Its `NOT_FOUND` case was seen to fail without the fix.

**Cost.** None.
