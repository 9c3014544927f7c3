# Holds that had lapsed delayed the next lapse

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

After 100,000 holds had lapsed, a single new one gave its funds back after about 5 s, and not 1 s.

## The cause

`Sweeper` walked all tables in turn, and one of them keeps every hold that lapsed in the last day.

## The fix

Each sweep has its own walk and notes. The walk that has read least goes first, and begins again a second after its end. Due calls take turns too.

## The test

`SweeperTest.aLargeTableDoesNotDelayTheNextWalkOfASmallOne`.
