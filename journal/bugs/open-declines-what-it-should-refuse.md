# `ledger.open` recorded a decline for requests that were forbidden or contradicted themselves

Kind: promise. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e.

## How it showed

One new name in two currencies was declined `account_exists`, and no such account existed. A forbidden item was hidden
by an earlier one that declined. `north/_suspense` was refused by a message that allows `_`.

## The cause

Rights were checked item by item, and the second item saw the first one's write.

## The fix

`open` and `amend` check all rights first, and a list that contradicts itself is refused. The message says how a name
must start.

## The test

`AccessTest.aListWithAForbiddenItemIsRefusedEvenIfAnEarlierOneDeclines` and
`oneNameInTwoCurrenciesIsAMistakeAndNotAnAccountThatExists`. Both failed without the fix.
