# An endless call that used a new thread for each step was never refused for good

Kind: stall. State: fixed. No release had it.

**Found by** an independent tester (a model), on a real node.

**How it showed.** A faulty procedure looped for ever, and waited for a new thread at each step of 10 ms. It got only retryable replies for 90 s, while the node computed for 85 s. Release 0.5.0 refused it after 5 s.

**Cause.** `ThreadCharge` charges a wait with the processor time that the helper has used since the last sample. Each sample met another helper, and so charged nothing.

**Fix.** `HelperWork` adds up the processor time of all helpers, and divides it by the number that compute at once. A thread that has ended leaves no count, so the work of each thread that was started is estimated from the new helpers that samples have found. A starved helper still costs little.

**A run must be charged more than half of its time.** A request ends with `UNKNOWN` after 10 s, and the resend begins a run of its own. So a refusal that comes later than that reaches nobody. We had thought that 10% would do, which refuses a run before it counts as held up. When a try that charged half failed on a real node, we first blamed the machine's load, until a trace of each sample showed two runs side by side.

The first fix, in commit b6746a57, watched each new helper for a millisecond and charged the stretch with the share of a processor that it got. A review (a model) found that short steps end during that probe. With steps of 1 ms, a real node gave no final reply in 25 s, and it now gives one after 8 s. This is the share of an endless call's time that was charged, in one run of 2 s each on four cores:

| Step | 0.2 ms | 0.5 ms | 1 ms | 2 ms | 10 ms |
| --- | --- | --- | --- | --- | --- |
| The probe, new threads | 47% | 43% | 23% | 62% | 83% |
| The probe, a pool of 8 | 42% | 31% | 33% | 66% | 91% |
| `HelperWork`, new threads | 75% | 84% | 89% | 88% | 88% |
| `HelperWork`, a pool of 8 | 57% | 80% | 91% | 91% | 98% |

| Other option | Why not |
| --- | --- |
| Charge each started thread what the one that is found has computed so far | That is half a step on average. A real node gave no final reply in 90 s |
| Twice that for the threads that no sample found | It misses the rest of the steps that were found. The refusal took 7 s on four cores and 10 s on one, where it now takes 7 s |
| Charge the whole stretch | A sound call with starved helpers would fail for good again |
| Subtract all live threads' time from the process's | It is exact, but reads a file for each thread at each sample. It was not built |

**Tests.** `ThreadChargeTest` and `RunMeterTest.aCallIsChargedForItsHelpersThoughEachSampleMeetsAnother`.

**Cost.** A sample of a call that waits for a busy helper reads the clock of each helper.

**What stays.** A node that gives an endless call less than half a processor still ends each run after 5 s of work, but later than its request ends. With a quarter of a processor, a client that resent the call got only `UNKNOWN` for 45 s.
