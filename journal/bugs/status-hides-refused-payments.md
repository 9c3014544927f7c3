# `status` said that writes were possible while every payment was refused

Kind: wrong answer. State: fixed.

**Found by** a model that reviewed the refusal of early dates.

**How it showed.** After a step of the clocks, or with clocks over a minute apart, every payment got `UNAVAILABLE`. `status` said "Writes possible" and "Limited by nothing", and exited with 0. Only its line `Time` had a warning.

**Cause.** The leader decides that refusal for each batch, and no status carried it.

**Fix.** A node's status has `clocks.refusal`, which comes from the same function as the refusal itself. `status` and `top` then say "NOT POSSIBLE for payments" with the cause, and `status` exits with 6.

**Rejected.** A failed check of `/readyz` would make a balancer drop every node, and with them the way to `advance-time`. `writable` stays true too, since the tools find a leader by it.

**Tests.** `ClusterStatusTest.statusAndTopSayWhyALeaderRefusesToDatePayments` and `MajorityClockTest.theStatusHasTheCauseOfEitherObjectionForAsLongAsItLasts`.

**Cost.** `status` exits with 6 after the restore of a backup that is over a week old, until `advance-time` is run, even if the cluster makes no payments.
