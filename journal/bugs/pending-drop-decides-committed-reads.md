# A drop or an activation that ended Invalid decided what a member's feed and committed reads gave

Kind: wrong answer. State: fixed.

**Found by** two models at e81c006, one testing the core and one the clients, each without the other.

**How it showed.** A leader lost its majority just as an administrator dropped a table. While the drop was Pending, a member's feed there passed over ten Committed changes and moved on, and its committed read got 403.
The drop turned Invalid, and the resumed feed never gave those changes. A Pending activation of a version with a wider read rule showed a member another bank's row, so it was a leak too.

**Cause.** Grants were read at the watermark, but the rule that asks about them came from the catalog at the head. That had been chosen so that rules are never older than the data, and it forgot that the head can be undone.

**Fix.** `Access` now gives the tables and indexes too, from the catalog at the watermark. Gets, scans, index reads, history, feeds and the list of tables all go through it.
Data beyond the watermark must also pass the rule of its own catalog. Where that one refuses, or the index is only Pending, a member gets `UNAVAILABLE`, as for a grant that is being changed.

**Not taken.** Refusing every read while a change of the catalog is Pending. That would fail reads of all other tables at each step of an upgrade.

**Test.** `QueryRightsIT.aDropThatIsOnlyPendingHidesNothingThatIsCommitted`, seen to fail without the fix. The wider rule has no test of its own.

**Cost.** One small object for each read, and a snapshot at the watermark while such a change is Pending.
