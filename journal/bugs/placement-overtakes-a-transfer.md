# A leader moved to a better place while an operator's transfer waited

Kind: other promise. State: fixed.

**Found by** one failure of `DrillsIT.rollback`. The drill asked for a transfer to a node that had just rolled back and was not warm yet. A second later the leader handed over to another node, "nearer to a majority", and the transfer ended as `UNKNOWN`.

**Cause.** A transfer that has succeeded holds the lead in place for five minutes, but one that was still waiting for its successor did not.

**Fix.** No move for placement begins while a request is open, which is 8 s at most. A leader that is slow, stalled or stopping still goes.

The drill was meant to ask again if an election comes between. It had stopped doing so when that error became `UNKNOWN` in place of `UNAVAILABLE`, so it now also asks again if the error says that the leader has stepped down. A first try excused every `UNKNOWN`, and a reviewer (a model) pointed out that this could hide an internal error.

**Test.** `HandOverTest.noMoveToABetterPlaceOvertakesATransferWhoseSuccessorIsCatchingUp`, seen to fail without the fix.
