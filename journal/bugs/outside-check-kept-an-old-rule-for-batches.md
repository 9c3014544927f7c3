# The outside check blamed a correct batch in one run of thirteen

Kind: test. State: fixed.

**Found by** the full check at eca52f2, on a quiet machine. The same commit had passed once.

**How it showed.** `OutsideCheckIT` reported "operators-day: in ID order it gives insufficient_funds" for a Committed batch, and then for later payments and for every later statement.
The batch took 6 from an account and paid it 23.

**Cause.** The checker was wrong. [A fix](batch-declines-a-net-credit.md) lets an account that is beyond its credit pass on what a batch pays it, and the manual says so.
The replay kept the old rule, a bound on each debit. From that batch on its balances were not the ledger's.
The case needs a credit that is cut while it is in use, and then a batch that both debits the account and leaves it better off but still short. Of 1,500 generated days of 400 writes, 117 had one.

The failed run's record was not kept, so that its account was short is inferred. Three of those days were sent to three real nodes, with no faults.
The old replay blamed 3, 11 and 17 writes, each time from such a batch on, and the statements after it. The new one blamed none.

**Fix.** The replay sums a transaction's payments by account, and asks for funds where the sum is a debit. It also blames a ledger that declines such a batch, which the old one allowed.

**Tests.** `test_an_account_beyond_its_credit_is_refused_a_batch_that_pays_it` and `test_a_correct_record_exercises_every_promise_and_breaks_none` fail with the old replay.
`test_an_account_beyond_its_credit_passes_on_more_than_it_is_paid` keeps the bound.

**Cost.** None to the product.

**Wrong guess.** The first violation came a second after a frozen leader woke up, so a refused write that had taken effect was suspected.

**Failed try.** One day of 2,400 writes showed nothing. Fundings outweigh the rest, so accounts use their credit only early in a day.

**Lesson.** A change to one of the ledger's rules has three places: the code, the manual and the replay in `verify/checker`.
