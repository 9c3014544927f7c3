# A query that was sent as a call showed another bank's data under a grant that was only Pending

Kind: security. State: fixed.

**Found by** a model testing the clients on real nodes at f571b86.

**How it showed.** On a cut-off leader, north granted east its accounts, and east called `ledger.statement` with `wait=pending`. It got the whole statement.
The grant then turned Invalid. The same request as a query was refused.

**Cause.** In a call, `rights()` was the transaction itself, at the head. This is the third path, after [queries](query-reads-old-or-pending-grants.md) and
[client transactions](client-transaction-sees-pending-grant.md).

**Fix.** In a client's call, each look-up through `rights()` is repeated in the committed part of the snapshot. If a Pending write has changed it, the call is
`UNAVAILABLE`. The run's own writes count, and the embedded store is as it was.

**Test.** `ClientRightsTest.aGrantCountsInACallOnlyOnceItIsCommitted`. Seen to fail without the fix.

**Cost.** A grantee's call reads its grant twice, and is refused for the one round trip in which that grant is being changed.
