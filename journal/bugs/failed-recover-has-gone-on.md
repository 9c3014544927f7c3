# `recover` exited with 1, and the cluster had gone on

Kind: wrong answer, with a loss. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.5.0. It had shown twice before on starved nodes.

**How it showed.** The third node paused after two had their orders. The command ended with "cannot reach a-3" and exit code 1, which means no effect. The two went on, and a payment was `LOST`.

**Cause.** The command passed on any node's error as its own. The first guess was that nothing is checked in advance, but the first node already has all the others check. No check can rule out a fault between two orders.

**Fix.** Each way to fail now says what has happened.

| When | It says |
| --- | --- |
| Before any change | The refusal, with exit code 1. The advance check now includes a node that would refuse for want of the archive |
| The first order was sent and got no answer | `UNKNOWN`, with exit code 5. The client took that for a refusal in every administrator's order |
| The revocations are in force, and the node has not gone on | `UNKNOWN`, with those words |
| A node has gone on | Which nodes have, which failed and which were not asked, with exit code 7 |

`failover` had the same mistake, and also exited with 1 after it had rewritten the folder. It now shares `RecoveryOrders`, and exits with 7. `replace` was right, and `found` checks all nodes first and asks for a repeat.

**Tests.** `RecoveryOrdersTest`, `AdminCommandTest.anAttemptThatGotNoAnswerMayHaveHadAnEffect` and `MemberCommandTest.aFailoverNamesTheStandbyThatItWaitsForAndSaysThatItHasChangedTheFolder`.
