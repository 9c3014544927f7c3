# The resend of a payment that 0.1.0 had forgotten paid again after the upgrade

Kind: wrong answer. State: fixed.

**Found by** a model testing 0.2.0, as part of [a wider bug](forgotten-id-is-called-absent.md), which stays open for requests that left no trace.

**How it showed.** A real node of 0.1.0 ran with a retention of a minute until it had forgotten a transfer, a capture and a netting. After an upgrade to eca52f2 each resend paid again.
With the fix all three were refused, on a copy of the same folder.

**Cause.** Release 0.1.0 swept request IDs after a day, and 0.2.0 looked only at those that were left.

**Fix.** That release's payments and nettings have the sender and the request ID in their keys, and are never retired. When a state with a [floor](../request-floor.md) is first opened or restored,
`ForgottenPayments` reads them, and stores a row for each ID that is missing, among the others of 0.1.0. That is before anything is served, so no request has to be refused meanwhile. Such rows
already differed between nodes, and digests leave them out.

A resend gets `REQUEST_EXPIRED` with the payment's ID, and not its outcome. The request's fingerprint is gone, and 0.1.0 let an ID be used again, so it may be another request.

**Rejected.** A look at the pair's rows for each payment is unbounded, as the keys start with the time. A filter in memory would have to be built at every start.

**Test.** `ForgottenPaymentsTest`, seen to fail without the fix. A scratch program killed a pass over 10 million rows after 12 s, and the next start had every ID of a sample of 100,000.

**Cost.** The first start took 42 s for 10 million payments with random UUIDs, on an overloaded machine, and the state grew by 46 bytes for each. Damage in those rows, or a full disk, stops that start.
A bank that used a payment's reference again every month is refused from the upgrade on, and no longer only from its next use. The engine now knows the form of two of the ledger's old keys.
