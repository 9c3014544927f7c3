# A shorter check

**Decided:** the linter runs beside the tests, the start caches are trained once, and each planted bug's last seed is tried first. Eight clusters still run at once on 32 cores.
**Still holds:** yes. The aim was half the time, and it was missed, since processor time limits the check.
**Superseded by:** nothing.

## The problem

The check of 0.4.0 took 1,044 and 1,057 s on 32 cores. Its tests on real nodes add up to 7,600 s, eight at a time.

## The wrong guess

The plan was to run 16 clusters at once, on the belief that these tests mostly wait. They do not. With 16, and with 12, the machine had no idle time and 150 to 190 runnable threads.
One run with 12, beside other builds, was sampled by process:

| Part | Processor seconds |
| --- | --- |
| Real nodes | 17,100, of which about 9,500 in nodes and 2,400 in commands |
| Planted bugs | 3,600 |
| In-process tests | 2,200 |
| Simulator | 1,600 |
| Lint | 560 |

That is 780 s of 32 cores, though a saturated machine inflates such figures. No single thread of a node stands out: the first compiler, the archive's cipher, `core` and the start each take 10 to 20%.

## What was tried

| Change | Gain by itself |
| --- | --- |
| Build without the linter, and lint in another folder beside the tests | The wait before any test fell from 177 s, with some downloads, to 40 s |
| One set of start caches for all tests' nodes and commands | 186 to 165 processor seconds on two tests, Maven included. The training takes 33 s, or 75 beside the other parts |
| Only the first compiler for a planted bug's first 600 seeds | 200 seeds took 42 processor seconds, against 82 with the optimising one |
| Try the last failing seed first | The slowest bug fell from 293 s on a busy machine to 5 s. A change of the protocol deals the seeds anew, so the list ages |
| Split the drills' class in two | It alone took 492 s |
| The first compiler only, in the tests' own JVMs | Not tried. It would save about 3%, and change the load that the tests make |

## Why eight clusters stay

With 12 on an otherwise quiet machine, the load was 110 to 130, each class took about a third longer, and the whole was no quicker. `DamagedRecordIT` ran out of time there, waiting for its archive to take 280 MB.
At a load of over 200, so did `LogArchiveIT`, and `ProceduresIT` lost a second node to its runaway call, which was not traced.

In that run the shared caches also vanished halfway. By reading, the outside check calls the checkout's launcher, which has the same jars and another checksum, and so took them for stale. Only plain calls of `tidemark` get them now.

## What is left

Fewer starts of nodes, by sharing a cluster among a class's tests, is the only large saving in sight. A start costs about 6 processor seconds even with the cache, and a check makes over 500.
