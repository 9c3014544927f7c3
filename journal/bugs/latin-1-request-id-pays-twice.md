# The request ID `Müller-17` paid in a header, and was then "cancelled", or paid again

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at 0b9e599.

**How it showed.** Python's `http.client` paid under that `Idempotency-Key`. A cancel of the same text in a URL said "cancelled", and the command line paid again under it.

**Cause.** An ID is its bytes. Python writes a header's text as Latin-1, and every other interface as UTF-8. The [fix for blanks](padded-request-id-pays-twice.md) had wrongly assumed that a header is always UTF-8.

**Fix.** A header that is not UTF-8 is `BAD_REQUEST`. The error gives the URL at which those very bytes can be looked up.

**Test.** `HttpRoutesTest.aRequestIdInAHeaderIsUtf8AsInAUrl`, seen to fail without the fix.

**Cost.** A program that sent such IDs only in headers was right, and must now change. Its resend of a request from before the upgrade gets that error in place of its outcome. The changelog has the step.

**Rejected.** Reading such a header as Latin-1: a resend from before the upgrade would be a new request. Refusing only after the search for an earlier attempt, as for blanks: the store does not know that an ID
was a header, and one in a hundred of 0.1.0's random IDs looks like Latin-1 text.
