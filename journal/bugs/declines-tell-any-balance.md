# Any member could read any bank's available amount to the cent, from the reason of a decline

Kind: security. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e. A model testing the clients at 9bd4e92 found the same in
`batch` and `check_net`.

## How it showed

A netting that credits X to the victim, with nothing to cover it, was declined `overflow` if X plus the victim's funds
passed 2^63 - 1, and otherwise `insufficient_funds`. 64 calls gave the figure.

## The cause

The sequencer gave the reason of the first key that failed, and the caller chooses the order.

## The fix

In the sequencer and in `check_net`, `overflow` is the reason only if there is no other. A credit that is covered cannot
overflow, because the supply fits in 64 bits. Credit lines add to the funds, so each is now at most 10^17.
Every other call was read for the same. A decline names only accounts that the caller may debit. It tells a payer
whether the payee exists or is revoked, and the payee of a hold whether the payer is frozen.

## The test

`LedgerOnTheStoreTest.noAnswerDependsOnThePayeesBalance` and
`AccessTest.noCreditIsSoLargeThatACoveredPaymentCouldOverflowAndSoTellABalance`. Both failed without the fix.

## What it cost

A transaction with two faults may get another reason than before.

## Failed tries and wrong guesses

Adding a netting's debits first was the finder's proposal. A batch defeats it: a small covered payment puts the victim's
key ahead of the uncovered debit.

## What is left

An operator can learn any balance from `check_net`. It may debit every account and needs to know who is short, so the
manual now lists that as its right. The argument above also fails once a currency's supply and all its credit lines
together pass 2^63.
