# On a busy machine, a command took running nodes for silent

Kind: other. State: fixed.

**Found by** reading the commands for what could fail their tests by chance. Only `failover` had been seen to fail in this way.

**Cause.** A command's first handshake loads much code, and that time counted against the question's deadline of 1 to 5 s. Several commands decide on one such answer.

| Command | If no node answered in time |
| --- | --- |
| `cert revoke --serial` | It revoked a certificate that a running node still used |
| `cert rotate` | It went on with an old copy of the folder |
| `cert issue`, `key rotate` and the like | The act waited in the folder, and entered the audit trail out of order |

**Fix.** `Nodes` asks again if a question ran out of time and began before any node had answered, for up to 15 s. That replaces the rounds that two commands had for themselves.
A connection that is refused, or not made within 3 s, still ends the question, so a machine that is off or out of reach does not cost those 15 s. A cluster whose nodes are all frozen does.

**A second look that differs.** `failover` waits until a standby says that it has caught up, and then has the leader promote it. The leader judges by the last lease's acknowledgements, and a refusal ended the command half done. It now repeats the promotion until its `--timeout`.

**Tests.** `NodesTest.onlyAQuestionThatCameBeforeAnyAnswerIsAskedAgain` and `MemberCommandTest.aFailoverWaitsUntilTheLeaderTooSeesThatANodeHasCaughtUp`, on fake nodes. Each fails without its fix.
