# The checks would have missed some faults

Kind: test. State: partly fixed.

**Found by** a model that reviewed the tests of 0.1.0, and planted a bug in them.

| What would have been missed | Cause | Now |
| --- | --- | --- |
| A follower that says Committed of a Pending write passed all 605 in-process tests | Forwarding was outside the simulator | [It is inside](../one-write-path.md). `testing/sim/plant-bugs committed-too-early` fails 22 of the first 24 seeds |
| Payment rows that were lost while the balances stayed right | The benchmarks checked only balances | [They check the rows](../varied-traffic.md) |
| A promise that the outside check never exercised | It exited with 0, and the full check ran only its self-tests | It exits with 3, and `OutsideCheckIT` runs it |
| The retry storm | `bench hot-keys` contended only with bounded adds | `RetryStormTest` |

**Left.** A drill of 0.1.0 once reported 4,399 violations. One was traced to the checker and the record is gone, so the rest cannot be explained now. A failed drill
keeps its record. The outside check still does not cover changes of members or clock drift; only the simulator does.

**Cost.** None to the product.
