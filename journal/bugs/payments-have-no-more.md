# Paging `ledger.payments` as the manual said stopped after 100

Kind: promise. State: fixed.

## Who found it

A model testing the operator's tools.

## How it showed

The manual said to go on while `more` is true. Without `follow`, a page of payments has no `more`, so a loop saw 100 of
350.

## The cause

The manual was wrong. That reply keeps the shape of 0.1.0, in which `next` is absent on the last page.

## The fix

The manual says to go on while such a page has a `next`. No code changed.

## The test

`SettlementTest.paymentsComeBackInOrderWithTheirMessagesAcrossPages` already pages in that way. No test fails without
the change, which is only to the manual.

## The cost

None.

## What else was weighed

Adding `more` to the reply was not tried: Java programs of 0.1.0 refuse a field that their record lacks.
