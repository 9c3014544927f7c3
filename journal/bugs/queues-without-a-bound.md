# "Each queue is bounded" was not true, and two other claims about procedures were false

Kind: promise. State: fixed.

**Found by** a model reviewing the documents of 0.1.0.

**How it showed.** By reading. The manual said that a procedure "runs once", that "a replica never runs" one, and that each queue is bounded.

**Fix.** 0.2.0 says that a procedure may run several times, on any node. One sentence of the second kind was left in `storage.md`.

I listed the queues and thread pools of the node and the client, and traced the bounds of those on the paths of writes, status questions and log reads. I did not trace those of the
archive, the engine and the client. Two had none:

- A leader kept its unconfirmed answers to a proposer that had died, results included, until the end of its term. It now lets them go after a minute of silence, and keeps a few hundred bytes for
  each such process, by which it drops late copies.
- While all 16 threads for reruns were stuck, more reruns queued behind them at each lapse. That queue now holds 1,024, and drops the oldest, whose calls have been answered by then.

`formats.md` also had old figures for the streams and the queue of the lane for entries.

**Test.** `ProposalDeduplicatorTest.whatIsOwedToAProcessThatHasGoneIsLetGoAndItsLateCopyStillDropped` and `NodeEnvironmentTest`. Both were seen to fail without the fix. Neither fault was shown on real nodes.

**Cost.** None.
