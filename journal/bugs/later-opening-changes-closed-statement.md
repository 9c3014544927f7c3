# A bank's statement of a closed cycle changed when an account was later opened with a balance

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

Monday's 1,000 to 900 became 6,000 to 5,900, and no statement had an entry for the 5,000.

## The cause

Statements count back from the present over the records, and an opening left none.

## The fix

An opening balance is recorded in `l.fu`, and is an entry of the kind `opening`. An account's statement from its start,
and the first cycle, still begin with the opening balances and do not list them.

## The test

`StatementsTest.anAccountThatIsOpenedLaterChangesNoClosedCycle`. It failed without the fix. Three older tests there now
expect the entries, or start after them.

## What it cost

One record for each account that is opened with money, until its period retires. Accounts of 0.1.0 have none, and count
as open from the start.

## Failed tries and wrong guesses

The version of the account's row would tell when it was opened with no new record, but an amendment replaces it.
