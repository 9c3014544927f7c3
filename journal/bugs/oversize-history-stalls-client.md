# An oversize key in `history` stalled the client's other calls

Kind: crash or hang. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** A key of 9 MiB ended the session again and again, and another thread's write waited 15 s. It still did at
9bd4e92.

**Cause.** A `Query` counted as zero bytes, so the client's own limit let it through.

**Fix.** Every query counts its size, and is refused with `TOO_LARGE` before it is sent.

**Test.** `ReadsTest.anOversizeKeyInAHistoryIsRefusedUnsent`, seen to fail.

**Cost.** None.
