# A revoked bank's silent session stayed open

Kind: security. State: fixed.

**Found by** a model testing the ledger at a67a63e.

**How it showed.** For as long as it sent nothing, the session was still told the leader and the watermark.

**Cause.** The caller was checked only when a message came.

**Fix.** Every open session is checked four times a second, for expiry too.

**Test.** The revocation test of `MembersApartIT`, whose session now sends nothing. It was seen to fail without the fix.

**Cost.** None.
