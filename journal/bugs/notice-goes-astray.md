# A writer read on without its undone write when the notice went astray

Kind: wrong answer. State: fixed.

**Found by** a model that compared the assumptions of 0.3.0 with the brief.

**How it showed.** Of two programs with one certificate and address, the wrong one got `ROLLED_BACK`. One program missed it if that reply was lost,
and tokens beyond the last 256 shared one notice.

**Cause.** A notice counted as given when a reply was made, and the node said Pending to callers that it could not tell apart.

**Fix.** A node says Pending over HTTPS and unary gRPC only to a token that it has room for. Every other such write is answered once it is final. A
token's notice stays until a request acknowledges it. [The design](../own-writes.md) has the options.

**Test.** `CutOffIT.aCallerWithoutATokenIsNeverToldPending` and `onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt`, and
`PooledWritesTest.beyondTheBoundNoTokenIsForgottenAndNoNewOneIsToldPending`.

**Cost.** A caller without a token waits for the commit. A program with a token must send `Tidemark-Noticed`, or its current reads on that node keep
failing after a rollback.
