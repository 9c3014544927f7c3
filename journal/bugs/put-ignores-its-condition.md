# A `PUT` with a false `If-Match` overwrote the value

Kind: wrong answer. State: fixed.

**How it showed.** So did one with `If-None-Match: *`, and a `DELETE` deleted. Each reply said Committed.

**Cause.** An unknown parameter or field is an error, but an unknown header was ignored.

**Fix.** Every request that changes something refuses any `If-` header by name, and points to the `reads` of `POST /v1/commit`. So it does with `Content-Range`, `Content-Encoding` and the headers that override a method, which also change what a request means.

**Rejected.** Honouring `If-Match` on a key. It would be a second way to do what a commit's `reads` do, with ETags and a status of its own, and no gRPC or Java counterpart.

**Test.** `HttpRoutesTest.aHeaderThatWouldQualifyAChangeIsRefusedByName`, seen to fail without the fix.
