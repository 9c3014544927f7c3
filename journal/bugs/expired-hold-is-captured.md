# A hold was captured after its expiry, and after the cluster had said `hold_expired`

Kind: wrong answer. State: fixed.

## Found by

A model trying earlier leads on real nodes at a67a63e.

## How it showed

A capture arrived 0.3 s before the expiry, and its read of the disk took 4.5 s. Meanwhile another capture was Committed
as `hold_expired`. The first then paid, 4.3 s after the expiry, on 0.2.0 as it came.

## Cause

`now()` was fixed when the request arrived, through any number of reruns, and the sequencer validated keys but never the
time.

## Fix

The time is now a read like any other. `Transaction.hasPassed(deadline)` notes when a "no" stops being true, the note
travels with a shipped run, and the sequencer has the call run again if that moment has come. The ledger tests expiry in
this way. The sequencer's time is the leader's clock, or the time of a transaction that it has sequenced if that is
later, so a follower whose clock is ahead cannot say "expired" before another says "captured".

For procedures that only call `now()`, each rerun is told the time anew, and a first run that is 2 s old at the
sequencer runs again.

## Test

`DeadlinesTest`, and `CallingTheLedgerTest.aHoldThatExpiresDuringItsCaptureIsNotCaptured`. Seen to fail without the
check in the sequencer.

## Cost

One new method of `Transaction`, with a default. A shipped run is one or two bytes longer. A procedure that asks for
`now()` and takes over 2 s runs twice.

## Tries and guesses

Only limiting a run's age to 2 s needs no new method, but still captures a hold a second after `hold_expired`. Requiring
times to rise along the log would make nearly every shipped run lose, as clocks differ by more than the gap between
transactions.

## At a change of leader

At first a new leader started from its own clock, which may be up to a second behind the last one's, so a capture could
still follow `hold_expired`. Now every node notes the latest time among the transactions that it applies, and a new
sequencer starts from that. `DeadlinesTest.onceOneTransactionHasFoundItPassedTheNextLeadersClockCannotFindOtherwise` was seen to fail without this.
