# One node's wall clock chose the term of a recovery

Kind: wrong answer. State: fixed.

**Found by** a model testing the core on real nodes, which saw it once.

**How it showed.** A second `recover`, on a clock that was five minutes slow, took a lower term than the first. An ID that the first had issued was "not issued", and not `LOST`.

**Cause.** [The date orders recoveries](recoveries-share-their-ids.md), and each node read it from its own clock. One fast clock in the first recovery would do the same.

**Fix.** The nodes that go on report their clocks when they check the request, and the median counts. If they are split in halves over 10 s apart,
`recover` names each clock and refuses, with nothing changed.

**Test.** `SurvivorsTest`. Both cases of the date were seen to fail when one node's clock is taken. No test gives real nodes different clocks, so none would notice if `Recoveries` stopped asking for that date.

**Cost.** With two nodes left and one wrong clock, the operator must set it first.

**Ruled out.** `MajorityClock` needs a majority of the voters that the node knows of, and an empty node knows only its configuration, which may list more.

**What is left.** If most of the clocks are wrong together, nothing that remains knows better.
