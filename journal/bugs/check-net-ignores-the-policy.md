# `check_net` said that a netting settles, although the policy declined it

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A policy that keeps a reserve threw the ledger's own `insufficient_funds`. `check_net` said `settles`, and the netting was declined.

## The cause

`check_net` attempted the netting, but dropped five reasons that it expected to find again by itself. It also missed an overflow of a position, and could give another reason than the netting.

## The fix

The attempt's reason is the answer. A netting now adds its credits first, so that both still say `no_such_account` for an unknown payee when the payer is short as well.
An attempt also judges its counters in the order of their first use, as the sequencer does. It went by their first write, so a policy that only read a balance could change the reason.

## The test

`RandomNettingsTest.aCheckANettingAndABatchOfItAgree`.

## What it cost

A check always runs the whole netting.
