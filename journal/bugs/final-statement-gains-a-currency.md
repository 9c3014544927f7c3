# A bank's final statement gains balances of 0 in a currency that it opens later

Kind: promise. State: open.

## Who found it

An independent tester (a model), by reading the code.

## How it showed

The statement of a closed cycle had only EUR. After the bank opened an account in USD, it also had USD, with an opening and a closing balance of 0. No entry or other balance changes.

## The cause

The balances are counted back from the bank's present currencies. An account that opens empty leaves no record, so nothing tells since when a bank has had a currency.

## The fix

None was built. Leaving out every currency that stayed at 0 would be stable, but would itself change statements that are final, and take lines from programs that expect them. A real fix stores the ID and date at which a bank gets a currency.

## The test

`StatementsTest.aClosedCyclesStatementLacksACurrencyThatWasOpenedLater`, which is expected to fail.
