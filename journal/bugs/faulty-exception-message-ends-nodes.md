# One call ended every node, since its exception's message could not be made

Kind: crash. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A procedure threw its own exception, whose `getMessage()` used an optional argument. A member left that argument out. The node that ran the call stopped, and each resend stopped the next.

**Cause.** The node caught the exception and logged it. The log asks for the message, which is the application's code too, and what that threw came out of the handler and ended the thread.

**Fix.** `ForeignFailure` first asks an exception for all that a log would, through its causes. If that fails, it stands in, with the exception's class and its stack.

**The same mistake elsewhere.** A read rule, an extractor or any other guarded function handed its exception to the node's own thread. It is now tried on the function's thread, within its time limit.

**Test.** `GuardTest.anExceptionThatCannotBeDescribedIsReplacedByOneThatNamesIt`, and `ProceduresIT.anExceptionWhoseMessageCannotBeMadeKillsNoNode`.

**Cost.** A logged exception is described twice.
