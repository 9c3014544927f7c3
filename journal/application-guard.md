# One guard around an application's functions

**Decided:** a node wraps each function of a jar as it loads it. The function runs on another thread, while the node's thread waits for at most 2 s.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Procedures had a time limit, and whatever they threw was caught. Read rules, extractors, events, sweeps, indexers and totals
had neither, and ran on threads that all applications share. Testers (models) stopped a whole cluster with one `Error`, and the
ledger's events and lapses with one loop.

## Options

Only the last was built.

| Idea | Verdict |
| --- | --- |
| Catch `Throwable` at each caller | It does nothing for a hang, and the next caller forgets it |
| Interrupt an overdue thread | The testers' loops ignore that, and an interrupt closes any file channel that the thread is using |
| Rewrite loops as classes are loaded | It misses locks, sockets and loops inside the JDK |
| Replace a stuck thread of the node | That thread holds locks, snapshots and half-built indexes |
| Run the function on a thread that owns nothing | Kept |

## What follows from it

- A read rule's reads are handed back to the waiting thread. Otherwise a rule that was given up could read a snapshot whose native memory is freed.
  Postings and totals are collected, and handed on after the function has returned.
- A row on which a function overruns is [refused for a while](bugs/guard-blames-the-wrong-calls.md). So is the whole function if it is often slow, or while four of its runs are stuck. That bounds both the time that it takes from a shared thread and the threads that it keeps.
- A false alarm costs a period its totals. So neither a pause of the process nor a wait for a processor is charged.
- An extractor that its own version's procedure reaches runs directly, since that run is watched already. The write path thus gains no hand-over.
- The ledger and the embedded store are not wrapped.

## Cost

Two hand-overs between threads for each call, and two more for each read of a rule. They made sweeps and events three to five times slower, so those now hand over many rows at once.

## What is left

A function that takes just under 50 ms on every row still slows the others that share its threads. A thread that is stuck where [no brake](calls-that-kill.md#the-brake) reaches stays until the node restarts.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [procedures.md](../docs/procedures.md), "Finding what is slow":

- In `tidemark hot`, members see only keys that they may read, both with the Pending writes and without. A read rule that throws hides its key.
- A listed application's first version does not wait for a minority that is down.

From [limits.md](../docs/limits.md), "Applications":

- One call of such a function may take 2 s, not counting a pause of the node or waits for a processor. Loading a jar may take 30 s.
- A call that overruns is interrupted, and is stopped after 20 s. The function then fails at once on that row or key for 30 s, and twice as long after each further overrun, up to an hour.
- Calls of over 50 ms may take a tenth of one thread's time. A function that is 2.5 s beyond that fails at once for 30 s, unless it is a sweep's. Any function fails while four of its calls have not returned.
