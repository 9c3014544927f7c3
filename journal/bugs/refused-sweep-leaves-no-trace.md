# A sweep whose call was refused left no trace

Kind: stall. State: fixed.

**Found by** an independent tester (a model), on a real node.

**How it showed.** A sweep's procedure wrote 50,001 keys, and was refused every second. The log and `status` said nothing, and its calls and failures were both 0.

**Cause.** A refusal is only told to its caller, and the sweeper dropped it. Calls were counted where clients are answered.

**Fix.** The leader counts a sweep's calls. It logs a refusal once a minute for each procedure, counts it as a failure, and warns in `status` for a minute. A retryable refusal counts only once it has lasted 10 s, since every change of leader causes some.

**Test.** `SweepRefusalsTest`, and `SweepPaceTest.callsThatAreRefusedAreReportedAndGoAtTheIdlePaceAPageAtATime`.
