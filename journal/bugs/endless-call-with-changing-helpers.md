# An endless call that used a new thread for each step was never refused for good

Kind: stall. State: fixed. No release had it.

**Found by** an independent tester (a model), on a real node.

**How it showed.** A faulty procedure looped for ever, and waited for a new thread at each step of 10 ms. It got only retryable replies for 90 s, while the node computed for 85 s. Release 0.5.0 refused it after 5 s.

**Cause.** `ThreadCharge` charges a wait with the processor time that the helper has used since the last sample. Each sample met another helper, and so charged nothing.

**Fix.** A sample that meets a new helper watches it for a millisecond, and charges the stretch with the share of a processor that it got. A starved helper still costs little.

| Other option | Why not |
| --- | --- |
| Charge the new helper's whole time so far | A step of 10 ms stands for a far longer stretch, and a pool's thread has run for others |
| Charge the whole stretch | A sound call with starved helpers would fail for good again |

**Test.** `RunMeterTest.aCallIsChargedForItsHelpersThoughEachSampleMeetsAnother`.

**Cost.** The sampling thread pauses for a millisecond for each such run and tick.
