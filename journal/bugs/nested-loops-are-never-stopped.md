# Nested loops of arithmetic were never stopped

Kind: hang. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A call with three nested loops still used a core after 95 s, although a run is stopped after 50 s.

**Cause.** `CountedLoop` spares a loop its brake because an `int` counter ends by itself. It also spared a loop that had another inside, and one that compared something else than its counter, such as `i * step < total`.

**Fix.** Only an innermost loop that compares the counter itself goes without a brake.

**Test.** `CountedLoopTest.oneThatMayNotEndOrMayAllocateHasOne` has three more cases, seen to fail without the fix. The tester's case holds on a real node.

**A switch.** A second tester found that `while (i < n) switch (text[i]) { case ' ' -> i++; }` had no brake either, as its default jumps past the step. A loop with a label after its step now has one. The same test has that case.

**Cost.** An outer loop reads the brake once for each turn. That was not timed.
