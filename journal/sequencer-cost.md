# What limits the sequencer

**Decided:** a run carries each key's shape and fixed-width numbers, and the window skips old versions by their addresses. Sequencing stays on one thread.
**Still holds:** yes.

## The problem

On seven 8-core machines the leader's replica thread was full at 180,000 to 220,000 transactions a second, and four fifths of it was the sequencer, at 3.7 µs or more each.
A capacity of 300,000 needs under 3 µs. In `bulk` on one machine the same thread took 3.1 to 3.4 µs, where 470,000 a second needs 2.1.

## Method

A throw-away program recorded proposals of the reference mix, 100 runs to each, and replayed them through the reader, the window and the batch writer. It left out declines and lost races.
Each build had its own class loader in one process, and they took turns every 10,000 transactions. The machine was a busy virtual AMD EPYC, whose speed drifts,
so **compare only within a row or a list.** Each figure is one run, in ns of processor time for a transaction.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| The follower says where a key's table and names end, numbers have a fixed width, and tables are found by hash (`dab745d9`) | 2,249 | 1,917 |
| A version that is older than the run is never loaded (`f1ef1a28`) | 1,917 | 1,844 |
| Both, in a run that read its clock less often | 1,991 | 1,592 |

The first makes a run a tenth longer before compression: 939 bytes in place of 856. The second works because a generation's addresses rise with its sequence numbers.

On three real nodes in `bench bulk`, on ten cores and one run each, the sequencer's samples for a transaction fell by 19%, and the rate rose from 150,000 to 175,000 a second.
Threads that the changes do not touch were 5 to 10% cheaper in the second run too, so part of that is the machine. **Capacity on separate machines was not timed with these two alone.**

## What failed

| Idea | Without | With |
| --- | --- | --- |
| Parsing on the thread that unpacks the proposal | 1,833 | 1,658, and 525 on the other thread |
| Touching a proposal's bytes first, since another core wrote them | 1,794 | 1,781 |
| One copy fewer of each payment, and a dozen instructions fewer for each key | 1,592 | 1,605 |
| `System.arraycopy` for short keys too | 1,605 | 1,584 |
| Generations a quarter of the size, whose slots fit the second-level cache | 1,481 | 1,513 |

Parsing elsewhere gains a tenth, where parsing is a quarter: the sequencer must then fetch the parsed objects from the other core. It would also nearly fill the socket thread.
The JVM's usual inlining, and the parallel collector, were each tried in a process of their own, and neither was faster.

## The roofline, and what limits it now

Leaving parts out gave 1,481 with all, 902 without encoding the entry, 845 without the window, and 395 with neither. So reading the run is 0.4 µs, encoding 0.5 and the window 0.6,
and no single one is worth a redesign. The prototype that took 0.4 µs in all changed counters in place, and copied a run's bytes into the entry as they were.

A running node takes about twice the replay's time. Part of that is declines, lost races and older runs, and part is caches: the replay itself took a seventh longer when its thread slept between proposals.

The next real step is to encode entries on another thread. It was not built. The log hashes an entry when it is appended, and the leader appends entries of its own between steps.
So the sequencer would wait for that thread at the end of every batch, which by estimate gives back half of the gain.

## Wrong guesses

- **"Branches and field accesses are the cost, so tighter code will halve it."** Removing searches gained 15%. Removing instructions after that gained nothing.
- **"A run is 500 bytes."** That figure was taken after some had been compressed.
