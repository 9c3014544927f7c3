# A full heap left a node running without its threads

Kind: hang. State: fixed.

**Found by** a model that tried [the brake for other threads](parallel-stream-ends-each-node.md) on real nodes.

**How it showed.** A procedure filled the heap for a moment. The node lost `core`, `drain` and a dozen other threads, and did not exit. It went on accepting its peers' connections and answered none, so no service manager would have restarted it.

**Cause.** Before it halts, a node sorts the failure by its kind. That loads classes and allocates, and so failed too. A class whose initialiser has failed stays unusable, so every later attempt failed as well.

**Fix.** If the reaction to a failure throws, `FailureHandler` halts the process, which needs no heap.

**The opposite mistake.** An exception on a thread that an application had started by itself halted the node, and so would each resend on the next node. On real nodes, two attempts ended two of three. It is now only logged.

**Test.** `FailureHandlerTest`.

**Cost.** None.
