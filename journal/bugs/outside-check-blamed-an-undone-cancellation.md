# The outside check took an undone cancellation for a refused write that had run

Kind: test. State: fixed. The system was right.

**Found by** the full check at eca52f2, at a load average of 180 to 230. The record was kept.

**How it showed.** "refused-no-effect: a refused attempt took effect". Some attempts of one put were refused, and all the others were answered as duplicates.

**Cause.** A cancel reached the leader just as it was cut off, and got 19.8280. The put's first attempt met it there, and was told `19.8280 Pending`, declined with `request_cancelled`.
That ID turned Invalid. The cancel's own node carried it to the next leader, and answered `20.8282 Committed`.
The checker knew a cancellation only by `"cancelled": true`, which a node says once it is Committed. So it took 19.8280 for a run of the put, which only a refused attempt could have caused.

**Fix.** An Invalid ID counts as a cancellation's if a cancel of that request had been sent and not refused, and the reply gives `request_cancelled`, or is Invalid and so has no result.
A Pending duplicate with any other result is still blamed. Only a duplicate counts: at first any reply did, and [a review](../reviews/review-of-changed-checks-fourth.md#what-was-done-about-it) showed that this blamed a write's own run.

**Tests.** The old checker blames the kept record, and the new one passes it. `test_a_refused_write_may_meet_a_cancellation_that_is_then_undone` fails with the old one.
It also requires the blame when no cancel was sent, and `test_a_refused_write_runs_beside_a_cancellation_and_is_undone` when the write ran.

**Cost.** None to the product.

**Not chosen.** Having nodes say `cancelled` in a Pending reply. It means that the request never will run, and here that was not yet true.
