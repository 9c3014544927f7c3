# A call that is resent while it still runs can end two nodes

Kind: crash or hang. State: partly fixed; the rest is a [known issue](../../docs/known-issues.md#open-bugs).

**Found by** a model that ran `ProceduresIT` twice at once, on two cores of a machine with a load of 90 to 110. Both runs lost two nodes. One had the tests' present compiler options, and one the earlier ones.

**How it showed.** The call `hog` takes a third of the heap and then ends its process. It ran on both followers at the same time, which named it as a suspect 0.3 and 0.9 s apart, and both died. The leader lost its majority.

**Cause.** The client leaves a node that answers no ping for about 20 ms, and resends what it holds while the first attempt stays open. That is how a payment outruns a paused node. A starved node misses such a ping at any time.
The quarantine refuses a call only when a run of it begins, and a node names a call only once that has taken three sixteenths of the heap, which takes `hog` two seconds. A second run that begins before then goes on.
A trace in the client, at a load of 200 to 300, showed it leaving a silent node with an open attempt of `hog`, and in another case of `unlucky`.

**Fix.** The client keeps the names of the procedures that have answered it. A call of any other stays with its node until that has seemed lost for 2 s without a break, or its connection ends. A starved node speaks far more often than that, so it gets its time to name the call.
That holds for queries too. A procedure that always ends its node never answers, so it is always treated with this care.

| Other way | Why not |
| --- | --- |
| A node stops its run when a peer names the same call. This page first proposed that | A run that obeys the brake ends no node anyway. The ones that do are inside the JDK or an initialiser, where nothing stops them. So the second run must not begin |
| Name each long call to the peers at once | The starved node may read the request only after the second has begun it |
| Wait 2 s from the call's sending | Starved, `hog` takes longer than that to be named |
| Wait so before any call is resent | Each payment on a lost node would wait 2 s, where it now waits about 50 ms |

**A second fix.** A procedure that is usually quick, and fills the heap only for some arguments, was still resent as quickly as a payment. Now a call also stays if its node has spoken 250 ms or more after it was sent, and later than answers usually come.
That was rejected at first, since the writes that a follower holds through an election look the same. So it does not apply if that node's leader has changed since, and only to the four oldest calls: of a hundred long calls, nearly all are only waiting.

**What is left.** If the node falls silent as the run begins, the client sees exactly what it sees when a payment meets a paused node, and must resend both or neither. No rule in the client can mend that without making each such payment wait 2 s. A node that is paused for over 2 s in mid-run cannot be told from a dead one at all.

**Tests.** `SchedulingTest.aProcedureThatHasNeverAnsweredIsNotStartedBesideAStarvedNodesRun` and `aCallLeavesAFrozenNodeAtOnceIfItsProcedureHasAnsweredAndOtherwiseAfterTwoSeconds` run on simulated time, and fail without the fix.
`aLongCallOfAUsuallyQuickProcedureIsNotStartedBesideAStarvedNodesRun` and `LeavingTest.ofManyCallsThatASilentNodeHasHadForLongOnlyAFewStayWithIt` show the second fix, which has not been tried on starved nodes. `norIsOneWhoseStarvedNodeFallsSilentAsTheRunBegins` is expected to fail.

**On real nodes.** Three nodes shared three cores with 24 to 96 busy loops, and `hog` was called seven times with each client. The earlier one ended two or three nodes in three of those calls, and this one ended one node each time.
With 48 loops the call was named only 0.4 to 0.9 s before its time limit, at which `hog` ends its node. On a machine that is slower still, it would die unnamed and be pardoned once.
A halted process also took 10 s or more to end there, so `ProceduresIT.aLargeWriteThatOnlyMetACrashIsResent` once counted no dead node. It now waits for one.

**Cost.** One look-up in a small set for each answer. A client's first calls of a procedure wait 2 s longer if their node is lost silently just then.
