# 255 abandoned client tokens ended Pending answers for their identity

Kind: promise. State: fixed, up to a stated limit.

**Found by** a model, by reading. A unit test then showed it.

**How it showed.** Programs with a token each wrote with `wait=pending` and ended, and a change of leader undid their writes. Once 255 notices were owed, that node answered every new token of the identity only when its write was final. No answer was wrong, but nothing ever ended that state.

**Cause.** A notice stays until its token acknowledges it. Owed notices shared one bound with the writes in flight, and that bound is small because each Pending answer rewrites their file.

**Fix.** When an identity runs out of room, the tokens that are only owed notices move to `ShelvedNotices`. It has files of its own, which are written only when it changes, and room for 65,536 tokens. One rollback adds about 255 of an identity at most.

**Rejected.** A node cannot tell an abandoned token from one whose program will return, so forgetting a notice after some time would let that program read on without its write. A filter of fixed size would never fill, but would in the end give every new token a false notice.

**Tests.** `PooledWritesTest.abandonedTokensKeepTheirNoticesAndKeepNoNewOneFromBeingToldPending`. The test of the bound now fills the shelf first, and then asserts what it did before.

**Cost.** A full shelf takes some tens of MiB of heap, and its file of a few MiB is rewritten when one of its notices is acknowledged. Release 0.3.0 does not read the shelf, so a node that goes back forgets those notices.
