# A procedure that takes over 250 ms cannot finish on keys that keep changing

Kind: crash or hang. State: open.

**Found by** the project's own [journal](../lost-races.md), which also notes the other side: a wide rerun holds up the writers of what it reads.

**How it showed.** Its reservation lapses, it loses again, and it gets `OVERLOADED` with the advice to make it smaller. It has no effect.

**Cause.** A run is serializable only if nobody writes what it read until it gets its ID.

**Fix.** None. Either those writers wait for as long as it runs, or it loses, so each of the two faults is the cure for the other. A reservation that grew with the run would let one member
stop the payments on a settlement account for 5 s at a time. I kept 250 ms, and did not build that.

**Test.** `LostRacesTest.aSlowTransactionFinishesOnAKeyThatKeepsChanging`, marked as a known issue. `aStuckRerunLosesItsReservation` and `aRerunHoldsUpOnlyThoseWhoWriteWhatItRead` bound the other side.

**Cost.** None.
