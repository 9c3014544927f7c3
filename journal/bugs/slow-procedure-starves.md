# A procedure that took over 250 ms could not finish on keys that keep changing

Kind: crash or hang. State: fixed.

**Found by** the project's own [journal](../lost-races.md). The full check found it again on a starved machine, where an ordinary batch of the example's `MigrationTest` took that long on the embedded store.

**How it showed.** Its reservation lapsed, it lost again, and it got `OVERLOADED` with the advice to make it smaller, however often it was sent.

**Cause.** A run is serializable only if nobody writes what it read until it gets its ID, and every reservation lapsed after 250 ms.

**Fix.** Either those writers wait or the call loses; there is no third way. So a call whose last run took over 250 ms now keeps its reservation up to the time limit, and `LongHolds` rations that: a tenth of the
time for an identity and half for all, after a first 2 s. A call past its ration is refused as before, and gets through later. The embedded store has one party, and no ration.

Two slow calls are still refused on a node. One that only reads gets no long reservation, or a member's listing could stop payments; as a query it needs none. And a reservation ends once the writes
since it began take half of the window's memory, as the window must keep them all.

**Test.** `LostRacesTest.aSlowTransactionFinishesOnAKeyThatKeepsChanging`, three more beside it, and `SlowTransactionsTest` were seen to fail without the fix. Two others there hold the exceptions.

**Cost.** The writers of what a slow call read can wait for 5 s, where it was 250 ms. Other keys' writers do not.

**What the fix broke.** A model that tested it found one bank's calls waiting 3.7 s on a key that the slow call never read. A call that touched both keys stood at the front of that key's line, and the
whole line waited with it. Now only that call is set aside. `aCallThatWaitsForASlowTransactionHoldsUpNobodyInItsOwnLine` was seen to fail without that.

**Tries and guesses.** Stopping the process of `MigrationTest` again and again did not bring its failure back: it passed with and without the fix, or hit the time limit in both. My first ration allowed one hold and then a rest, on the embedded store too. That would have refused the second slow batch of a migration.
