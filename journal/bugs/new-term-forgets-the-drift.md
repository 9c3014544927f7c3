# A leader whose clock had drifted steadily all along said Pending of an Invalid write early in its term

Kind: wrong answer. State: fixed.

**Found by** a model testing the core on real nodes at eca52f2.

**How it showed.** A node's clock ran at 0.8. It was handed the lead, and cut off 0.1 s later. In 9 of 16 tries it said Pending after the others had said Invalid.

**Cause.** [The drift](clock-drift-outlasts-lease.md) was measured only from a leader's rounds, and anew in each term. So each term began with full leases.

**Fix.** The answer to a hello carries its sender's clock too. Each node so measures every other all the time, and keeps the result, [also when that one reboots](reboot-forgets-the-drift.md).

**Test.** `ClockDriftTest.theFirstLeaseOfASlowClocksTermEndsBeforeAnyoneMayVote`, seen to fail without the hellos' measurements. The tester's case now shows it in none of 8 tries.

**Cost.** Peer protocol 6. A node whose clock has just stood still has shorter leases for up to 8 s, now also if it is elected in that time.

**What is left.** Two nodes cannot compare clocks before both have run. So the proof still takes its seconds after a start.
