# Three members with no money could stop every bank's statement for good

Kind: crash or hang. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

Each opened an empty account in all 17,576 codes. `ledger.statement` and `ledger.banks` then read too many keys.

## The cause

The list of banks read a row for each bank and currency. By reading, two members could have stopped `ledger.close` in a
like way, through their positions.

## The fix

The list skips from bank to bank, and a member can give itself at most 100 currencies.

## The test

`LedgerOnTheStoreTest.theBanksAreListedWithoutReadingAllTheirCurrencies` and
`aMemberCannotAddCurrenciesUntilEveryCloseAndStatementIsTooLarge`. Both failed without the fix.

## What it cost

A member's 101st currency must be opened by an operator.
