# During the upgrade from 0.2.0, a final statement could still gain a payment

Kind: wrong answer. State: fixed.

## Who found it

The project's own manual admitted it.

## How it showed

It was not seen on real nodes. It takes a payment that a node of 0.2.0 holds up for over 5 s.

## The cause

While such a node could lead, a span counted as final after 5 s, or once a later entry existed. Neither is a proof.

## The fix

Only a date that was given in order ends a span. The margin and its code are gone.

## The test

`StatementsTest.whileAnEarlierReleaseMayLeadNoSpanIsFinal` and `TimeWaitsTest.nothingIsFinalWhileDatesAreNotInOrder`.

## What it cost

Statements up to a time stay provisional until the last node of 0.2.0 is upgraded. That node itself still answers as it did.
