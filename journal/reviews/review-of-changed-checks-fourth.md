# Fourth review of the changed checks

A model that had not written the changes read all changes to tests and checkers from cfdf657 to 3093f77.
Changes that only follow a new signature, or only add cases, are left out. No seed changed. Faults were planted in the outside check only; the Java tests were read, not run.

| Check | What changed | Verdict and why |
| --- | --- | --- |
| `Rollback` drill | A leader that stops leading is excused, up to ten times, if the machine starved the drill for half a lease | Weaker: see below |
| `requests.py`, `status.py` | `TOO_OLD` for a look-up and `REQUEST_EXPIRED` for a cancel are allowed for a long result. A reply without its result is blamed | Stricter in the second point. Weaker in the first, because any inquiry with an unanswered attempt is excused: a planted `TOO_OLD` for a short one passes, which the old checker blamed. That attempt may have had a long result. Both errors are still blamed for a payment |
| `writes.py` | An Invalid reply to a write with a cancel under way counts as the cancellation's | Weaker only where the reply has no result to judge by. It also blamed a correct record: see below |
| `day.py` | Funds are needed for the sum of an account's payments | As strict. It is the manual's rule, and a mistake either way is planted |
| `reads.py` | Only an old disk excuses a repeated notice | Stricter |
| `Failover` drill | The cut is played again, at most twice, if nobody was told Invalid | As strict. Every round is judged, and the test still needs an Invalid ID. A replay overwrites the first cut's figures, which no test reads |
| `FullDiskIT`, the history | A run that never fills the disk is followed by one with a longer retention | As strict. Every write of every run must commit, and one run must fill the disk |
| `Shell.failsInTheEnd`, in `LostArchiveIT` and `RetirementIT` | A command that has not given its reason in 3 s gets twice as long, up to 96 s | Weaker in time, for which there is no promise. Stricter in that every run must fail, and all their output is judged |
| `ArchiveEndTest` | A recovered node must wait for a silent archive, where it had to serve after 3 s | Stricter. The old answer was the bug, and a starting node's 3 s are checked to the nanosecond |
| `CutOffIT`, the revoked bank | It sleeps out the lease and the promised 10 s, and then needs that very refusal | Stricter. It had taken any 503 within a minute. A slow machine only lengthens the wait |
| `CutOffIT`, the notices | Both orders of asking. A member's read is repeated while its node's rights are too old | As strict. The first reader's expected ID changed with the fix, as the manual says, and only that one refusal is repeated |
| `CutOffIT`, `QueryRightsIT` | A take is begun again if the cut-off leader refused its Pending writes | As strict in what is shown. A leader that refuses them only now and then would pass, and one that always does runs into the time limit |
| `QueryRightsIT`, the Pending grant | A 503 for rights that are too old no longer counts as a pass | Stricter |
| `UnbrokenLogTest` | The old cases are now those of a cluster of one | Narrower, as the fix is. For several nodes, a test requires that nothing retires, and a known issue that the hole is filled |
| `RejoinTest` | The known issue's assertion is now a plain test, with a stalled engine. The issue asserts the read | Stricter |
| `ArchiveTest`, the claims; `PooledWritesTest`; `ShrunkClusterTest`; `DataFolderTest` | They follow the code, or link to `/proc` | As strict. The assertions are the same |
| `LostRevocationIT`, `LedgerOnTheStoreTest` | [The last review's](review-of-changed-checks-third.md) repairs | Stricter |
| The simulator's `Leases` | A clock that is slower than leases allow for is not judged | As strict. No seed makes such a clock, only a story that asks for it |
| Two planted bugs | The patches follow the code | As strict. They plant the same faults, and all patches still apply |

## The rollback drill

`Starvation` adds up a thread's waits over the whole round, and takes the worst thread of any node, even a compiler's or one that has lowered its own priority. The bar is 200 ms.
With three nodes under the outside check's load, at a load average of 117, compiler threads waited 1.2 to 1.5 s in 2 s, and the core's thread 1.2 s. So on a busy machine the excuse is always there,
and the drill fails only a leader that steps down eleven times. It was left, since the core's own wait shows that a narrower rule would excuse as much there, and without an excuse it fails by chance.
What holds the promise is `ElectionTest.aThrottledLeaderKeepsItsLeaseWhileItRunsThousandsOfVersionsAhead`, which has no real threads or sockets.

## What was done about it

`writes.py` took every Invalid reply for the cancellation's, even one that was no duplicate, and so was the write's own run. If another attempt was refused, and a current read had seen the
value while it was Pending, it reported "a refused attempt took effect". The recorder races cancels with writes, so this could have failed by chance. Only a duplicate counts now.
`test_a_resend_may_run_beside_a_cancellation_and_be_read_before_it_is_undone` fails with the checker of 3093f77, and passes with that of cfdf657 and with this one.

## The outside check and the manual

The manual's changes since cfdf657 were compared with the checker, as were its rules for batches and long results.
The mended checker then passed one run of 140 s against three nodes of 8de3a2a, with the faults of `OutsideCheckIT`: 47,973 requests, and no violation.

- `day.py` lacks the exception for a batch that also calls `ledger.limit`. The recorder sends no such batch, and the replay must learn the rule before it does.
- The errors for a long result must name the request's ID. That is not checked.

## New tests that could fail by chance

None has a fixed port or a wait that a slow machine could miss by little. These risks are left:

- `FullDiskIT`'s rounds of 20 and 80 s have never been seen to run. In the last, a write may wait 80 s for history to expire, of the client's 120.
- The set-up writes of `CutOffIT` and `QueryRightsIT` fail if an election happens by itself. Their takes have no bound but the class's 180 s.
- `PausedProcessTest` and the new case of `StoreFolderTest` wait for a child process with no limit of their own.
- The known issue in `RunningClockTest` depends on the scheduler, but is reported as skipped either way.
