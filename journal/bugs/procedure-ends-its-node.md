# A faulty procedure could end its node, or keep a thread for good

Kind: crash. State: open, for code inside the JDK, on other threads or in an initialiser.

**Found by** the model that built [the quarantine](../calls-that-kill.md), which left these cases.

**How it showed.** A procedure that filled the heap bit by bit could end the first node that ran it. `System::exit` and an exit by reflection got past the loader, and each endless loop kept a thread until a restart.

**Cause.** Java cannot stop a thread, and only direct calls of the exits were rewritten.

**Fix.** Every method and loop of a jar now obeys a `Brake`, and method references, reflection and method handles are checked for exits.

**What is left.** One call into the JDK or a library of the node, which never calls back, obeys nothing. It can still fill the heap, and the quarantine then keeps it from the next node.
Those classes cannot be rewritten in the same way, since the node shares them, and a stop inside a shared map or lock would spoil it for everybody. Only a process for each application would cure that.
An independent tester (a model) also filled the heap from a class's initialiser, which the brake spares on purpose, and from a parallel stream. The second has [its own page](parallel-stream-ends-each-node.md), and no fix for the first has been tried.

**Test.** `ProceduresIT.aCallThatFillsTheHeapBitByBitKillsNoNode`, and `ApplicationLoaderTest.anEndlessRunGivesItsThreadBack` and `codeThatWouldEndTheProcessThrowsAndTheRestRunsAsWritten`. `aRunIsStoppedInsideTheJdkToo` and `aRunIsStoppedInAnInitialiserAndOnItsOtherThreadsToo` are expected to fail.

**Cost.** One read of a flag for each call and each turn of a loop in a jar's code. That tester saw a knapsack over `int[]` take 3.5 times as long, so a `CountedLoop` of plain arithmetic now has no brake.
