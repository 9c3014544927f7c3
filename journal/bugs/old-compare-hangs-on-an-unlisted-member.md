# The `compare` of 0.1.0 hung on a member that only the log lists

Kind: crash or hang. State: fixed.

**Found by** a model testing the operator's tools at 2435b1c.

**How it showed.** After `member add`, the new node ran before the leader's `node.toml` was installed. The old `compare` printed nothing, and did not end.

**Cause.** [An earlier fix](members-that-only-the-log-lists.md) put such members among a status's `replicas`. The old command asks each, and retries one that has not caught up.

**Fix.** They are in a new field, `unlisted_replicas`, so `replicas` means what it did in 0.1.0, over HTTPS too. The Java client and the command line join the two.

**Test.** `MembersIT.aMemberThatOnlyTheLogListsIsShownComparedAndRemoved`, seen to fail without the fix.

**Cost.** One more field. The old `compare` leaves such a member out, as it always did, and so do the replicas' metrics.
