# Beside one wrong clock, a bare majority's time ran slow without bound

Kind: wrong answer. State: fixed.

**Who found it.** An independent tester (a model), on three and on seven real nodes of release 0.5.0.

**How it showed.** With one node of three down and a follower's clock an hour back, the leader's time lost 3 ms a second, and 7 ms with seven nodes. After some minutes, captures that were sent a second after their hold's expiry were paid.

**The cause.** Between two clocks of which either may be wrong, the time runs on by the monotonic clock. Each update stored it again in whole milliseconds, and so lost a fraction many times a second. The tests' clocks only ever moved by whole milliseconds.

**The fix.** The fraction is kept. That alone would still follow the monotonic clock's drift of up to 1%. So once the two wall clocks are over 4 s apart, and the time is within 2 s of one, it follows that one.
Following the nearer clock at any distance was rejected on reading: a wall clock that drifts off slowly is the nearer one half of the time, and would be followed for good.

**The test.** `MajorityClockTest.theTimeKeepsUpBesideOneWrongClockInABareMajority`.
