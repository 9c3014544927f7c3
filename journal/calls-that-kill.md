# Calls that kill a node

**Decided:** running out of memory fails the procedure that asked. A call that allocates much is named to the peers while it runs, and refused everywhere if it never ends.
**Still holds:** yes.
**Superseded by:** nothing, but [a brake](#the-brake) now comes first.

## The problem

One call that allocated a huge array stopped its node. The client resent it, as it should, and every
node was down within 12 s.

## Two cases

*One large allocation* harms nobody: the JVM refuses it, and the heap is as it was. It killed the
node only through `-XX:+ExitOnOutOfMemoryError`. That option is gone, and the node's own threads halt
it if they meet the error. The cost is that a library thread which swallows the error no longer stops
the process by itself.

*Filling the heap bit by bit* starves every thread, and Java cannot stop the one at fault. So the first
node may die, and the aim is that it is the only one. These were weighed, and only the last was built.

| Idea | Verdict |
| --- | --- |
| Record every call before it runs | A sync and a broadcast for each call, to catch one in billions |
| Have the client mark a resend after a broken connection | Old clients and `curl` do not, and every innocent call in flight would be marked |
| Rewrite the application's bytecode, to check memory in every loop | It would kill no node at all. But it misses what the JDK allocates for the procedure, and it slows every procedure |
| Watch each running call's allocations from another thread, and name it early | A map look-up and two stores for each run |

The threshold is a sixteenth of the heap, counted as allocated and not as kept, so honest calls pass it
too. Their names are withdrawn when they end. The first design refused a named call at once, which
would have failed an honest one whose follower had just finished it and passed it to the leader. So a
node waits up to a second for the withdrawal.

## Calls that just exit

`System.exit` in a procedure, or in a library that it uses, takes no memory and leaves no time to tell anyone.

| Idea | Verdict |
| --- | --- |
| Name the running calls in a shutdown hook | `Runtime.halt` runs no hook, and one node still dies |
| Keep the running calls in a mapped file, and suspect them after a crash | After any `kill -9`, innocent payments would be refused for a day |
| Refuse a jar that mentions those methods | Any library with a `main` does |
| Rewrite the three calls as the class is loaded, so that they throw | Kept. No node dies, and other classes are loaded untouched |

Since 0.4.0 that covers method references, `Method.invoke` and method handles too. A crash in native code gets past it. Jars are trusted.

## The brake

Rewriting was rejected above, and 0.4.0 does it after all. A record indexer runs on every node, so a quarantine cannot contain it. `ClassRewriter` puts a few reads at the start of each method and before each backward jump.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is a loop stopped? | At ten times its limit | At the limit. A run that is only slow might be filling a static list, and later runs would decide by half of it |
| Who has filled the heap? | A run that has allocated a sixteenth of it, if it is three quarters full after the run has waited for two collections | Counting allocation alone, which fails honest calls for their garbage. One collection, which once blamed such a call under G1 with 400 MiB, just after a greedy one |
| Where do stack maps come from? | The compiler's are kept | Computing them, which needs classes that a library may lack |
| Whom does a crash bar? | A call that filled the heap, or allocated on without obeying, or was running in two crashes in a row | Every large call, which [barred innocent ones](bugs/crash-bars-an-innocent-query.md) |

Other threads than the run's own [count for themselves](bugs/parallel-stream-ends-each-node.md).

One real node survived seven runs that filled its heap with pieces of 16 bytes to 3 MiB, under ZGC with 1 GiB and under G1 with 1 GiB and 400 MiB.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [transactions.md](../docs/transactions.md), "Procedures":

- Each operation of `tx` needs 64 KiB of free stack, so a recursion that goes too deep fails before it enters the store.
- A run that has allocated a sixteenth of the heap fails if less than a quarter of the heap is left after a garbage collection. So does an application's code on other threads, as in a parallel stream, once a thread has allocated a thousandth of the heap.
- A call that may have crashed a node is refused everywhere for a day, by its caller, request ID and arguments. That is one that was filling the heap, one that ran while such other threads filled it, or one that had allocated a sixteenth of it in two crashes of a node in a row.
- A first run that asked for `now()` runs again if it is 2 s old when it would get its ID. If a bare majority has started with clocks that disagree, a deadline within that difference gives `UNAVAILABLE`.
