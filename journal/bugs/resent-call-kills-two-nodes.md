# A call that is resent while it still runs can end two nodes

Kind: crash or hang. State: open, with no test of its own.

**Found by** a model that ran `ProceduresIT` twice at once, on two cores of a machine with a load of 90 to 110. Both runs lost two nodes. One had the tests' present compiler options, and one the earlier ones.

**How it showed.** The call `hog` takes a third of the heap and then ends its process. It ran on both followers at the same time, which named it as a suspect 0.3 and 0.9 s apart, and both died. The leader lost its majority.

**Cause.** The quarantine refuses a call only when a run of it begins, and a node names a call only once that has taken much memory. A second run that begins before then goes on. Most likely the client had left the slow node and resent the call, which was not traced.

**A way to fix it.** A node that hears a peer name a call that it is running could stop its own run, with the nodes' names as a tie-break.

**Test.** `ProceduresIT.aCallThatKilledOneNodeIsTriedOnNoOtherAlsoAfterItsRestart` fails on starved nodes, and passes otherwise.
