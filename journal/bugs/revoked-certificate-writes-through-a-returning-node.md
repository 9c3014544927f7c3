# A certificate that was revoked long before made payments through a node that had just returned

Kind: security. State: fixed.

**Found by** a model testing the core on real nodes at f571b86.

**How it showed.** A follower was paused or killed, and a bank's certificate was revoked. When the follower returned 10 s later, up to four of the bank's
transfers through it were Committed.

**Cause.** Only the node that took a write checked, against a set that it refreshes every 250 ms from its own watermark. The leader never saw the serial number.

**Fix.** A client's request carries the serial number, and each run looks it and the name up in `sys.revoked`. Those rows are settings, so the sequencer
has any run made again that missed one. That covers `revoke` itself. A change of members, which is no write, checks the caller at the watermark.
An earlier attempt's outcome still goes first, so a payment that was made is not called refused.

**Test.** `ClientRightsTest.aRunThatMissedTheRevocationOfItsCallerIsRefused`, for a run on the leader, a shipped run and a forwarded request. Seen to fail without the fix.

**Cost.** Two look-ups in memory for each write. A forwarded request, and a shipped run that read something, are about 33 bytes longer, in a form that f571b86 cannot read.
