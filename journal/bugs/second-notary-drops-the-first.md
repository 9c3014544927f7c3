# Adding a notary dropped the others from a policy

Kind: security. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** `receipt policy --after FILE --notary KEY` printed a policy without the file's notaries, and a receipt that they had not signed was "Verified".

**Cause.** The option replaced the list and its quorum, although its help says "also".

**Fix.** It adds the notary, and raises the quorum by one. A notary of the same name only has its key replaced.

**Test.** `ReceiptsIT`, where a policy is followed through a change of keys.

**Cost.** To drop a notary, make a policy without `--after`.
