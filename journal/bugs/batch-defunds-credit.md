# A batch of `defund` and then `limit` took credit out of the network

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

An empty account went to -1,000, and the audit passed. With the credit lowered in place of raised, a lawful `defund` was
declined.

## The cause

`defund` set its bound from the credit at that point of the batch, but bounds apply to the transaction's sum, which
includes the later change of credit.

## The fix

`defund` sets its bound in `Transaction.atEnd`, after the outermost procedure has returned.

At first only `ledger.batch` put the bound off, so an application that called `ledger.defund` and then `ledger.limit`
could still take credit out. The rule belongs to the transaction, and the batch's special case is gone.

## The test

`LedgerOnTheStoreTest.creditCannotBeDefundedWhereverInABatchItIsSet`. It failed without the first fix.
`CallingTheLedgerTest.creditThatIsGivenAfterADefundingCannotLeaveWithIt` failed without the second.

## Failed tries and wrong guesses

While looking for more of the kind, it seemed that paying from an account earlier in the batch that opens it would make
money, as a put drops earlier adds. It does not: `Footprint.set` checks their bounds first. The test that was written
for it passed on the old code, and stays.
