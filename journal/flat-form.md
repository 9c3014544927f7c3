# One flat form from the run to the log

**Decided:** every run reaches the sequencer as flat bytes, which one validator reads where they lie. A run
looks up the keys that it only writes together, at its end.
**Still holds:** yes.

## The problem

In 0.2.0 a follower encoded its run, the leader decoded it into about 25 objects, validated those, and
encoded them again for the log. In `ExecutorBench` that cost the leader 5.1 µs and 5.9 KB of garbage for a
transaction of the reference mix, and the run itself cost the follower 15.5 µs and 20 KB.

Validating in place had been [turned down](one-write-path.md) as a second copy of validation. The answer
is to make it the only copy: the leader's own runs, reruns, client transactions and the embedded store
are encoded too.

## The design

`RunFormat` has the bytes. The sequencer opens 16 runs at a time in reused readers, prefetches the window
for all their keys, and then validates each. A follower's run that passes has no token, outcome or ID
object, since consecutive ones are reported as one range. It becomes objects only if it waits, loses or is
declined by a bound. The log entry's format is unchanged.

| Choice | Why |
| --- | --- |
| Key hashes are not sent | Each process seeds its hash in secret, so that a member cannot choose colliding keys |
| Keys travel whole, with no table numbers | The window stores and compares whole keys, so the leader would have to join them again |
| The follower sends what all of a key's bounds allow together | The leader reads the reasons only for a decline. At first it parsed every bound |
| The sequencer never writes into a run | A proposal's bytes are shared with its sender in the simulator and in rehearsals. An appended row is stamped and dated in a copy |
| A run of another term goes back as stale | It used to count as foreign, which made the follower send only requests for a while |
| The frame around a run is still that of protocol 7 | Each build refuses another's runs by their first number, and gets the request instead |

## Each change by itself

`ExecutorBench` with 200,000 accounts, each commit and its parent in turn, three times, on a 32-core AMD EPYC virtual machine. Other work
shared its cores, and its speed changed by half within minutes. So the last column divides each time by that of the same run's
`apply` stage, which these changes hardly touch.

| Change | Stage | Before, µs | After, µs | As times `apply` |
| --- | --- | --- | --- | --- |
| The flat form (`acadaeca`, measured on `c013733b`) | Decode and sequence | 7.0, 5.7, 5.7 | 3.8, 4.0, 2.9 | 4.4 to 3.2 |
| | Run | 20.4, 17.4, 17.0 | 14.9, 15.7, 12.0 | 13.2 to 12.7 |
| Look-ups together, empty settings answered with no key, and one scan of the arguments (`f120f845`) | Run | 14.2, 12.8, 12.4 | 10.7, 12.4, 7.8 | 9.5 to 8.1 |
| Numbers and copies found a word at a time, and bounds sent as limits (`581afe38`) | Run | 12.5, 11.5, 10.8 | 10.6, 12.1, 7.5 | 8.5 to 8.2 |
| | Sequence | 4.8, 4.4, 4.1 | 4.1, 4.8, 2.8 | 3.2 to 3.1 |
| A snapshot remembers counters, and the catalog is found with no timer (`f8967466`) | Run | 14.0, 11.2, 9.5 | 10.7, 10.9, 10.7 | 7.9 to 8.2, a loss |

The leader's garbage fell from 5.9 KB to 1.6, of which 1.1 is the window itself. A run's fell from 20 KB to 6.6, but nearly all of that, and the step
between the first two changes, came from binding JSON without Jackson.

## What went wrong

- **The embedded store became slower.** A local run copied each value into its bytes, and the value that
  it replaced. In `RunSizeBench` a rewrite of 1,300 B went from 1.7 and 2.0 µs to 3.3 and 3.2, and one of 1 MB from
  294 and 413 to 573 and 670. Since `aea53129` long values are attached by reference: 2.5 and 2.2 against 1.9 and 2.0, and 395 and
  366 against 330 and 399. The smallest transaction still pays for being encoded. A put of eight bytes takes
  1.69 and 1.86 µs of processor time, against 1.63 and 1.69 in 0.2.0. These were two runs each, on busy cores. It has since been [brought level](after-the-log.md#the-embedded-store).
- **A hot counter's history was the largest cost of a run in `bench bulk`.** A look-up passes every version that is newer
  than its snapshot, and four banks' positions gain thousands of those while one batch runs. That was 31% of an executor's
  samples. `ExecutorBench` cannot show it, as its stages take turns. Since `f8967466` a snapshot remembers the counters that it has found.
  That costs about 3% of a run where no counter is so hot, and its gain under `bulk` has not been measured.
- **Deferring a look-up defers its refusal.** An add to a value that is no counter is now refused when the run
  ends. The old sequencer showed two effects. Of two such adds, the refusal may name the other. And a rerun that was
  going to fail read on, and so lost one more race; behind a prediction, keys are therefore still looked up at once.

## Not built

- **A transaction that writes straight into the proposal.** Adds are summed, values are overwritten and fetched
  values arrive last, so a key's bytes are not known until the run ends. A run keeps one small object for each key, and
  is written in one pass. Those objects are 8% of a run's garbage, and all that is made for each key about 20%.
  A run of over 12 keys still has a map.
- **Leaving a hot counter for the leader to find.** It would save a follower about a tenth of a run, and move cache
  misses to the one thread that limits the cluster.

## How it was checked

The whole of 0.2.0's executor and sequencer stayed in the tests as an oracle; `2775aeee` has it. Both were given the same random
histories: runs on old snapshots, shipped runs, reruns, duplicates, cancellations, bounds, overflows, appends, settings and
large values. On 2,000 histories of 400 steps they gave the same outcomes, lost the same races and logged the same bytes,
apart from the key that such a refusal names, and from runs at the size limit of shipping. The simulator passed 1,000 seeds. The oracle
was then removed. `RandomRunsTest` keeps its requests.

Large transactions stay linear. In `RunSizeBench` an add takes 0.5 µs among 100, 0.6 among 10,000 and 0.8 among 50,000.

## A rollback, until its clients are told

`drill rollback` now also reports `rollback_to_last_told_ms`. In one run of seven nodes on 16 cores at 15,000 a second, the old leader undid
85,243 versions in 10 ms, and the last reply was made after 126 ms. Only 33 writes were still waiting, probably because a node that has lost its
leader tells the others `UNKNOWN` long before. Why those few took so long was not traced.

## The roofline, and what limits it now

Prototypes took 1 µs for a run with no reads, and 0.4 µs to sequence it. We hoped for 2 and 0.6, and both guesses were wrong. The
reference mix has holds and nettings, with more keys than a transfer. Merely applying it on a follower, which only reads the
entry and fills the window, takes 1.1 µs, so that is the floor for the sequencer with this window.

| A run, by samples | | The sequencer | |
| --- | --- | --- | --- |
| Waiting for the window, the hot cache and the filters of request IDs | 25% | Finding versions in the window | 25% |
| Scanning, fingerprinting and binding JSON | 12% | Encoding the entry | 23% |
| Encoding the run | 9% | Reading the run | 16% |
| The procedure, and calls that are each under 2% | The rest | Writing the window | 10% |

On three real nodes in `bench bulk`, at 146,000 transfers a second on 8 cores in all, a run took about 4.8 µs and the sequencer 1.6. The
leader's whole core thread took 2.4. So that thread would fill at about 400,000 plain transfers a second. To go further, the
window would have to change counters in place, rather than link a version for each write.
