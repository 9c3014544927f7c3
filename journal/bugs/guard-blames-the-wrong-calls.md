# The guard suspended a function for one row, spared one that was always slow, and slowed every row

Kind: hang. State: fixed.

**Found by** the model that wrote the guard, for the first two, and by an independent tester (a model) for the third.

**How it showed.** One row on which a sweep hung kept that sweep from all later rows. An event function that took 200 ms for each row held the threads of all feeds without end. And a due row behind 100,000 others was swept after 20 to 34 s, against 7 s under 0.3.0.

**Cause.** The guard knew only single calls. One overrun suspended the whole function, nothing added up the calls below the limit, and each row cost two hand-overs between threads.

**Fix.** `Suspensions` refuses the row that overran, and the whole function only once its slow calls have taken too much of a shared thread. Sweeps and events hand over as many rows as take 2 ms.
The tester's sweep then took 14.6 s, against 12.4 s under 0.3.0 (one run each, on a busy machine).

**Test.** `GuardedApplicationTest.aRowOnWhichASweepHangsCostsOnlyThatRow`, `GuardTest.aFunctionThatIsAlwaysSlowIsSuspendedToo` and `aFailureAmongManyArgumentsIsThatOfItsOwn`.

**Cost.** A function that often takes over 50 ms now fails for 30 s at a time, where it used to be slow.
