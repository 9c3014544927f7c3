# A faulty procedure could end its node, or keep a thread for good

Kind: crash. State: open, for code that stays inside one call of the JDK.

**Found by** the model that built [the quarantine](../calls-that-kill.md), which left these cases.

**How it showed.** A procedure that filled the heap bit by bit could end the first node that ran it. `System::exit` and an exit by reflection got past the loader, and each endless loop kept a thread until a restart.

**Cause.** Java cannot stop a thread, and only direct calls of the exits were rewritten.

**Fix.** Every method and loop of a jar now obeys a `Brake`, and method references, reflection and method handles are checked for exits.

**What is left.** One call into the JDK or a library of the node, which never calls back, obeys nothing. It can still fill the heap, and the quarantine then keeps it from the next node.
Those classes cannot be rewritten in the same way, since the node shares them, and a stop inside a shared map or lock would spoil it for everybody. Only a process for each application would cure that.

**Test.** `ProceduresIT.norDoesOneThatFillsItBitByBit`, and `ApplicationLoaderTest.anEndlessRunGivesItsThreadBack` and `codeThatWouldEndTheProcessThrowsAndTheRestRunsAsWritten`. `aRunIsStoppedInsideTheJdkToo` is expected to fail.

**Cost.** One read of a flag for each call and each turn of a loop in a jar's code. It was not timed.
