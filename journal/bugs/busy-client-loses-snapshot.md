# A client at `maxInFlight` lost its open Snapshot

Kind: promise. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** With 16 writes always under way and `maxInFlight(16)`, the pin lapsed after a minute, and the snapshot was
`TOO_OLD`. It still did at 9bd4e92.

**Cause.** Renewals were counted like any call, refused, and their error dropped.

**Fix.** Renewing and releasing are never refused for lack of room. When a pin moves, the old one is released, so that it does not
count against the identity's limit.

**Test.** `ReadsTest.aPinIsRenewedThoughTheClientIsFull`, seen to fail.

**Cost.** A client can hold a call or two more than its limit for each open snapshot.
