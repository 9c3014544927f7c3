# What a run is charged for

A procedure has 5 s, and `PROCEDURE_FAILED` is final. So the limit must stop a loop or a block for good, and must never hit a sound call on a busy node.
Three fixes had each excused one more kind of wait, and testers [found the next](bugs/starved-call-fails-for-good.md).

## The decision

The burden of proof is reversed. The thread that ticks the `RunningClock` samples each run that outlasts a tick of 25 ms, and `ThreadCharge` prices the stretch.

| The run's thread | Is charged |
| --- | --- |
| Computes, or is ready to | Its processor time |
| Waits within the JVM, as for a class or a collection | The same |
| Waits for a lock, or while a jar's class is initialised | What the owner computes, or all if the owner is blocked too |
| Waits for a future or the like, while a thread of a jar's or of the common pool computes | What all such threads compute, divided by how many do so at once |
| Sleeps in any other way | All |

A starved call goes on and succeeds. One that others have held up for 50 s gets `UNAVAILABLE`, since that wait may have no end.
Writes, queries, embedded transactions and guarded functions share this rule. The simulator's time is made up, so there a run is charged all of it.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse at 5 s by the clock, retryably if the run had little processor time | A block would be retried for ever, and so would a loop on a busy node. A sound call would fail at every try |
| Excuse the wait of the process's most starved thread | Compactions are starved on purpose, so a block would last for minutes |
| Read the kernel's count of waits for writes too | It misses the wait behind another thread, and shows a wait only when that has ended |
| Sample | Chosen. A short run pays for one small object and two stores, and no longer reads a file |

## What the first form missed

An independent tester (a model) showed three faults in it, on real nodes. `RunMeterTest` has each.

- Java calls a thread runnable while it is blocked in a read. So a call that needed such a thread's lock was held up for 50 s, and resent without end. The kernel is now asked for the owner's state too. Java does not name a thread's folder in `/proc`, so that is found by its exact processor time.
- A wait for a starved helper's future was charged in full.
- A starved call that had just succeeded was refused before it was handed in, since it was past the limit and no longer metered. It now has a further 5 s for that.

## Cost

A loop on a starved node keeps its executor until it has had 5 s of processor time, which may be much later. Its reserved keys lapse as before.
`ProcessorWait` stays for a guarded function that reads without end, whose two threads take turns faster than any sample.
