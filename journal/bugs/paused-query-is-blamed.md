# A sound query got `PROCEDURE_FAILED` because its node was paused

Kind: wrong answer. State: fixed.

**Found by** a model testing the core of 0.2.0, on three real nodes.

**How it showed.** A follower was stopped for 6 s. The queries that it was running "ran past the limit of 5000 ms", which is final.

**Cause.** Only the proposer allowed for a pause, and only for first runs. Queries and reruns were timed by the machine's clock.

**Fix.** A node times every run by `RunningClock`, which stops 250 ms after its last tick.

**Test.** `RunningClockTest`, which was seen to fail with a clock that does not stop. The original case now passes.

**Cost.** One thread, which wakes 40 times a second. The embedded store [was mended later](embedded-store-counts-a-pause.md).
