# `ledger import` opened an unquoted `1,250.00-` as 1.00

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

Likewise `12,500.00 CR` and `7,250.005`, before a column of details, with exit 0.

## The cause

A spill into the next column was noticed only if the two cells together were an acceptable amount.

## The fix

The shape of a grouped or signed amount is enough.

## The test

`AccountSheetTest.aSplitAmountIsFoundAlsoIfItWouldBeBadInQuotes`. It failed without the fix.
