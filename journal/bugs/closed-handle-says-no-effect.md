# A Pending handle of a closed client said "no effect" of a write that committed

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** `submit`, `close`, `handle.await` gave `UNAVAILABLE`. `Outcome.result(type)` threw `BAD_REQUEST` if a Committed
result did not fit the type. Both codes promise that nothing happened. It still did at 9bd4e92.

**Cause.** `Watch` passed on whatever error ended it, and `Outcome` that of the JSON reader.

**Fix.** Every error of a watch but `LOST` becomes `UNKNOWN`, with the ID. A result of another type is an `IllegalStateException`,
as that of a decline already was.

**Test.** `WritesTest.aPendingHandleOfAClosedClientIsUnknown` and `aResultOfAnotherTypeIsNotReportedAsARefusal`, both seen to
fail.

**Cost.** A program that caught `TidemarkException` around `result` must catch the other.
