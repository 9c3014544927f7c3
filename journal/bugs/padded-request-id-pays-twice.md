# A request ID that ended in a blank paid twice

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at 9bd4e92.

**How it showed.** `Idempotency-Key: INV-1   `, a fixed-width reference, paid over HTTP/1.1 and again over HTTP/2. A cancel of the same ID said "cancelled", with the money gone.

**Cause.** HTTP/1.1 strips the blanks around a header's value before the node sees it. Every other way to name an ID keeps them.

**Fix.** A text ID that starts or ends with a blank or a tab is `BAD_REQUEST`, for a write, a look-up and a cancel, on every interface. The check comes after the search for an earlier
attempt, so a padded ID that ran under 0.1.0 still gets its outcome. An ID that is not text is let through: [no header may carry it](latin-1-request-id-pays-twice.md), and one random binary ID in 64 has such a byte at an end.

**Test.** `ResendsTest.anIdThatAHeaderWouldShortenIsNeitherRunNorCalledAbsentOrCancelled`, seen to fail.

**Cost.** A program that sends padded IDs, other than over HTTP/1.1, must trim them. The changelog says so. Random bytes can look like such text: about one ID in 40,000 of 8 bytes, and one in 50
million of 16, by estimate. `SerializabilityTest` drew 8 random bytes, and so failed. Its IDs are now the same numbers as text.

**What else was weighed.** Stripping everywhere needs no change of any program. But the resend of a padded ID from before the upgrade would then be new, and pay twice.
