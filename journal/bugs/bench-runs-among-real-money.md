# `bench` made money in a live ledger that nobody had marked disposable

Kind: wrong answer. State: fixed.

## Who found it

A model trying earlier leads on real nodes at a67a63e. It still showed at 9bd4e92.

## How it showed

A new cluster was tried once, and went live. The next `bench` added 40 billion euros, and moved the banks' positions. So
it did after `put bench.notes disposable no`.

## The cause

The first run wrote the mark itself, and only its presence was tested.

## The fix

Only an operator or the demo writes the mark, and it must say `yes`. Without it, each run checks that every bank's
funding in a real currency is just the opening balances of accounts that loads began to open.

## The test

`BenchIT.aLedgerThatGotRealMoneyAfterATrialIsRefusedUnlessItIsMarkedYes`. It failed without the fix.

## Failed tries and wrong guesses

A test currency would keep the load's money apart for good. The demo's examples and every loaded cluster are in euros,
so that was not tried.

## What is left

A mark that 0.1.0 wrote by itself looks like an operator's, and must be deleted. A trial's euros stay in the ledger.
