# A statement's cursor was called bad when its last payment was gone

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes. The last entry was a payment to a new bank. On a node that lacked that bank, or after a rollback of its opening, the cursor got a final `BAD_REQUEST`. So the poller was not told that its payment was undone.

**Cause.** The statement looked for the row's owner among this version's banks, and for the account's balance, before it checked the cursor's ID.

**Fix.** All checks of a cursor's history now come straight after the check of the caller's rights, and the row's owner is read from its key.

**Test.** `LostHistoryTest.aCursorThatRestsOnABankWhoseOpeningIsGoneNamesItsLastPayment`, seen to fail without the fix.
