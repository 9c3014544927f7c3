# One call of an application could still end every node, in three ways

Kind: crash. State: fixed.

**Found by** an independent tester (a model), on three real nodes of release 0.5.0. All three were known from reading, and the last was a listed assumption.

**How it showed.** A bank resent one call to each node, and two or three of them ended.

| The procedure | Cause | Fix |
| --- | --- | --- |
| Starts `queue::remove` on a thread that inherits nothing | The thread [never ran the jar's code](traceless-exception-ends-each-node.md), so it counted as the node's | `ClassRewriter` sends each `Runnable` that a jar makes from a method through the brake first |
| Throws an exception whose message works twice | The node checked that it could be described, and then logged the original | `ForeignFailure` copies the text once, and the node keeps only the copy |
| Fills the heap inside the JDK, on a virtual thread | Java keeps no count for a virtual thread, so nobody named the call to the peers | `OtherThreads` also reads the counts of the carrier threads |

A call that runs out of time while such threads fill the heap stays named for ten minutes, since they go on without it.

A second tester gave the task a type of the jar's own, which cannot be wrapped. So an exception on an unmarked thread is also the jar's if its whole trace is the JDK's.

**Not taken.** Taking every unmarked thread for a jar's would hide the failures of the node's own pools. Refusing virtual threads would break applications. Naming a run as soon as a jar uses a virtual thread would have sound calls refused for a day after any crash.

**Test.** `NodeThreadsTest.soIsOneWhoseWholeTaskIsAMethodOfTheJdk`, `GuardTest.aJarsExceptionIsAskedForItsMessageOnlyOnce` and `OtherThreadsTest`.

**Cost.** What the node's own virtual threads allocate counts too, so a long run can be named to the peers while they allocate a quarter of the heap. That harms it only if the node then crashes or the call is resent meanwhile.

**What is left.** A procedure that starts a thread which fills the heap inside the JDK, and ends at once. Nothing ties that thread to a call, and the leader has run the call again before any memory is taken.
