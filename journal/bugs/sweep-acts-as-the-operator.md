# Any application's sweep had all of an operator's powers over the ledger

Kind: security. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A sweep paid a standing order by `ledger.net`, although the grant had been withdrawn, the policy declined it, or the cut-off had passed. A test then showed that a sweep could fund and defund too.

## The cause

The leader makes a sweep's call with an operator's role, and the ledger went by the role alone.

## The fix

The request says that it is a sweep's, and `Access.actsForNetwork` is false for one. The role stays, since applications test it to keep members out of a sweep's procedure.
Going by the calling application instead would not do: a sweep may name `ledger.fund` directly, and a real operator may act through an application.
Any sweep may still end a hold that has expired.

## The test

`GoverningTheLedgerTest.aSweepHasNoneOfAnOperatorsPowers` and `aSweepsNettingIsAMembers`.

## What it cost

A sweep that netted, or released holds, without a grant now needs one. One that closed cycles or funded accounts must become an operator's call.
