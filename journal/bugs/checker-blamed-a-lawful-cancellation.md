# The outside check called a new leader's commit "Committed without a majority"

Kind: test. State: fixed. The system was right.

**Found by** `OutsideCheckIT` in CI at d83ebc92, after the same check had passed there.

**How it showed.** The leader, central-1, was cut off from 58.28 s to 59.27 s. A Java client's `cancel`, sent to any node at
58.85 s, was answered `5.10616 Committed`, `cancelled: true`, `duplicate: false`. The record was not kept.

**Cause.** `_no_majority` took a request whose *writes* had all gone to a cut-off node, and required that no ID which they were told be
Committed during the cut. But a write can be told an ID that it did not cause. Here a client that knew only central-1 kept resending until
the network healed, and was then told the ID of the cancellation, which the new leader had lawfully committed meanwhile.

**Why we believe that.**

- `duplicate: false` on the cancel says that the cancel made 5.10616, and it was not bound to central-1.
- The run's leaders were central-1, east-1, central-1 and east-1, in six terms. Had central-1 committed alone, its ID would have had to
  fit east-1's history, and `one-order` and `committed-for-good` had no violation in 36,000 tests.
- It was then staged on three unchanged nodes: a write through a client that knows only the cut-off leader, and a cancel through
  any node 3 s later. The old checker gave the same report, of `4.8390`. The nodes' own statuses show that central-1 led term 3, and
  west-1 term 4. The new checker passes that record.

**Fix.** An ID is judged by the calls that could have caused it: a cancellation's by the cancels, and any other by the writes. The check is also
stricter in two ways. A cancel counts even if its request was never sent. And a call that went to any node counts if a cut-off node led the ID's term.

**Tests.** In `verify/tests/test_checker.py`, `test_a_new_leader_may_cancel_a_write_that_waits_on_the_cut_off_one` fails on the old checker. So do
two planted faults that it missed: a cut-off leader commits a write that was sent to any node, or a cancel of a request that was never sent. Three
more planted commits, by a write and by cancels, are caught by both.

**Cost.** None.

**Failed tries.** Three runs of twenty cuts in all, with far more cancels than usual, gave no false report. Other clients resend a write through other nodes within moments,
and one such attempt excused the request. The staging had to keep them from that, which is why CI met it so rarely.
