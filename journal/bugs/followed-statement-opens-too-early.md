# `ledger statement --follow --since T`, started before T, printed wrong balances for ever

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

Payments between the start of the command and T were in no balance.

## The cause

The opening balance was taken from the first answer, when the span had not begun.

## The fix

With `--since` and no entry yet, the opening balance is printed with the first entry.

## The test

`OperatorDayIT.aStatementThatIsFollowedFromALaterTimeOpensWithTheBalanceOfThatTime`. It failed without the fix.
