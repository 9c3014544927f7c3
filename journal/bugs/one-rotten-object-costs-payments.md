# One flipped bit in the archive cost payments

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on 0.3.0, after the journal had admitted it.

**How it showed.** A bit was flipped in a chunk from before the newest copy of the state, and the cluster was lost. The restore failed. With `--retire-damaged`, 22 of 40 payments could not be read.

**Cause.** The log was the archive's only copy of the record.

**Fix.** Each object has a [twin](../twins.md).

**Test.** `TwinStoreTest` damages, hides and deletes each object in turn, and restores to every ID. `DamagedRecordIT` restores a real node without one chunk.

**Cost.** The archive is twice as large.
