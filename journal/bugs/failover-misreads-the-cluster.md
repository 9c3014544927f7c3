# `failover` misread who votes and who is lost

Kind: loss after an operator's mistake, and outages. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the voters' client ports out of reach, it forked a serving cluster, and 29 payments were `LOST` | It looked only for a leader that answered the command | It refuses while a running node has a lease or hears one of the named voters, for 10 s on end |
| A replaced voter that was still catching up stayed, and became a voter in the abandoned region | Its status calls it a non-voter | Every voter of the folder outside the region goes, as well as the log's |
| It waited in silence for a standby that was down | It printed steps only for nodes that answered | It names that node, and both ways out. It still waits, since that disk may be the best |
| A standby that had missed a `member remove` could not be gone on from, or the command never ended | The majority and the stand-ins' names came from the folder | They come from the best log, and the lost removal is made again |

**Tests.** The four tests of failovers and stand-ins that follow `theRegisterGoesByWhatTheClusterHasRevoked` in `MemberCommandTest`.

**Cost.** A forced failover can take up to 10 s longer, if it begins just after the loss.
