# After a failover, the lost region returned and confirmed writes

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** With no archive, three voters lost their power, and `failover` went on with a standby. The three started again, elected a leader, and called a write Committed.

**Cause.** They did reach the standby, but it refused their revoked certificates without a word.

**Fix.** After a recovery, a node sends its head with that refusal. The revoked node takes it as a floor of a later epoch, exactly as it would from the archive, and so neither stands nor serves. A revoked node's own word counts for nothing.

**Test.** `DismissalsTest.aRevokedNodeIsShownTheRecoveryAndItsOwnHeadCountsForNothing`.

**Cost.** Whoever holds a revoked node's key can learn a recovered cluster's last ID and the log's hash.

**What is left.** A majority that reaches neither the archive nor any node that went on is in the same state as after a power cut, when it must go on.
