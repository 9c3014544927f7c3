# A backlog's test that held by its seed

`WritePathTest.aBacklogWaitsInOrderRunsOnceAndLeavesNoSlowdownBehind` gives a follower 10,000 writes behind a window of 500. It failed in two of ten repeats once proposals were
spaced 0.5 ms apart, so the spacing was blamed. That was wrong: with nothing changed, **13 of 40 seeds failed**, for two reasons.

| Seeds of 40 | What was seen | Cause | Cure |
| --- | --- | --- | --- |
| 9 | 2,000 to 8,000 runs made again, some on the leader, and writes out of order | The follower's own window was full, so its state fell behind its log. It went on running writes there. The leader had drained meanwhile, and could no longer validate them | A node starts no run while a full window keeps it from applying its log |
| 5 | The median commit took 48 ms in place of 42 | A new watermark waits 5 ms for an entry to carry it. Those were counted from any heartbeat, so a routine one just before a commit delayed its announcement | They are counted only from a message that announced something |

One seed had both. The limit of 40,000 versions of lag had been meant to prevent the first. But how far back a leader can validate depends on the size of its window's generations and of the transactions, so no constant can.

With both cures, 200 seeds of 200 hold. The test now runs six, of which five failed before.

## Another of the kind

`ElectionTest.aSuccessorIsNotDeposedWhileItWorksOffTheBacklogThatItInherited` failed once the spacing of entries changed. It failed on five seeds of eight with the new spacing, and on six with the old.
The successor took the backlog that it had inherited for a sign that its own link was slow. If a review fell into the last moments of that backlog, it handed over to a farther member.
A link is now judged only once the leader has a commit of its own.
