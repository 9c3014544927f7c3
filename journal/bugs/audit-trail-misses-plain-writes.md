# The audit trail lacked administrators' plain writes, and acts whose node lost its disk

Kind: security. State: open for a lost disk.

**Found by** a model that read what the manual admits.

**How it showed.** An administrator could change a bank's row in a plain table, and only the feed told of it, for as long as the log was kept.

**Cause.** Only calls got a row.

**Fix.** A client transaction of an administrator gets one too, in the same transaction. If it touches keys under a `NAME/`, the row lists them. Its other writes share one row for each minute and set of tables.
A row for each of those was rejected: rows stay for good, so 10,000 overwrites a second would add about 200 GB a day.

The row's key used to be found by reading the table. Two equal puts would then have conflicted, so the key now depends on the request ID, or on a random one. The row does not count against a transaction's limits.

**Tests.** `RequestsTest.anAdministratorsEqualWritesToAMembersKeyAreEachAnActAndDoNotConflict` and `RequestsTest.itsOtherWritesShareOneActWhichTakesNothingFromTheirLimits`.

**Cost.** Each such transaction writes one more row, of about 200 bytes. That includes YCSB with an administrator's certificate, which was not timed again.

**A failed try for the lost disk.** Commit 41468dc4 committed a row before each act. It refused every act without a majority, and recorded refused requests too.
`found`, `recover` and a backup in an outage are done when there is no majority, and perhaps by the only node that runs. If its disk is then lost, nothing is left that has heard of the act. So either such acts are refused, or their record can be lost.
With a majority, the row is normally Committed before the reply. `AuditTrailTest.anActIsRecordedThoughItsNodeLosesItsDiskBeforeAMajorityIsBack` is the known issue.
