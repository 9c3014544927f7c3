# A shorter check

**Decided:** the linter runs beside the tests, the start caches are trained once, and each planted bug's last seed is tried first. Maven runs without the optimising compiler, and the tests on real nodes use it only for the cipher and the hottest code. Six clusters run at once on 32 cores.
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

## Why eight clusters stayed at first

The second round below went to twelve, after which all 88 classes passed with twelve in 14.5 minutes, beside other work at a load of 110.

With 12 on an otherwise quiet machine, the load was 110 to 130, each class took about a third longer, and the whole was no quicker. `DamagedRecordIT` ran out of time there, waiting for its archive to take 280 MB.
At a load of over 200, so did `LogArchiveIT`, and `ProceduresIT` [lost a second node](bugs/resent-call-kills-two-nodes.md) to its runaway call.

In that run the shared caches also vanished halfway. The guess was that the outside check calls the checkout's launcher, which has the same jars and another checksum, and so took them for stale. Only plain calls of `tidemark` get them now. But they vanished again, and [the cause was another](bugs/start-caches-go-stale-by-themselves.md).

## A second round, by accounting

This round had two cores of a busy machine, so the whole check was not timed. Each test class ran alone under `perf record -e cpu-clock`, which follows every process that it starts.
The same work took up to twice the processor time when the other cores were busy. So each comparison below ran old and new **at the same moment**, and each ran once.

| A class, before this round | In all | Nodes | Commands | The test's own process |
| --- | --- | --- | --- | --- |
| `RequestsIT` | 43 s | 26, for 3 starts | | 17, of which 6.4 in the optimising compiler |
| `OperateIT` | 136 | 69, for 7 | 61, for 40 | 6 |
| `LostArchiveIT` | 97 | 60, of which 24 on the thread `archive` | 23, for 12 | 13 |
| `FoundIT` | 273 | 183, for 16 without a start cache | 73, for 40 | 17 |

Three causes stood out.

- **The first compiler has no instructions for AES or SHA.** The tests' nodes ran with it alone, and so encrypted 50 MB a second and hashed 155. With the optimising compiler it is over 5,000 and 1,700. The two classes that had run out of time with 12 clusters both fill an archive.
- **The optimising compiler does not pay in a short process.** Maven needs less than half the time without it, and it took a third of the tests' own processes.
- **The commands that read a whole state had no start cache,** and loaded 5,000 classes at each start.

| Change | Measured on | Processor seconds |
| --- | --- | --- |
| Maven with the first compiler and the parallel collector, also for the earlier releases that tests build | Linting `store` and what it needs | 97 to 41 |
| Nodes compile the cipher and the hashes fully at once, and other code only when it is a hundred times as hot as usual (`brief.options`) | The nodes of `LostArchiveIT` | 43 to 29. The thread `archive` fell from 19.5 to 3.5 |
| The same options, where there is nothing to gain | A lone node's start and 10 idle seconds | 7.2 to 7.7, a loss |
| The same options in the tests' own processes | `LostArchiveIT` | 11.3 to 6.4 |
| Those commands use the cache, and the training runs some of them | `backup`; `export`; `ledger audit`; `archive check`; `restore` | 4.9 to 2.4; 5.1 to 2.6; 5.1 to 2.3; 4.1 to 2.5; 5.4 to 4.0 |
| The same, as the cache has 1,400 classes more | `get`; `status` | 1.33 to 1.36; 1.45 to 1.54, a loss |
| Calls of `tidemark` behind `env` or `sh -c` get the caches too | Not timed. `FoundIT`'s nodes had gone without | |

Those commands use the cache but never have it made, since a restore runs as root and `start --check` promises to change nothing.

### Tried and dropped

| Idea | Result |
| --- | --- |
| `brief.options` for the in-process tests | 73 to 51 s on 40 short classes, and 94 to 78 on `api` and `log`. But `store` runs for ten minutes in one process, where code without a profile may lose, and that was not compared |
| The serial collector or G1 for the tests' nodes, so that the cache also holds their 2,200 lambdas | A start took 4.8 and 5.4 s, against 6.0 with ZGC. The tests would no longer run the users' collector |
| Other thresholds for the first compiler, less inlining, no huge pages, no relocation of the cache | 7.1 to 7.3 s for a start, against 6.7 |
| High thresholds alone, without the two rules for the cipher | AES stayed under 110 MB a second, since its quick form needs the *caller* compiled, which runs once for 64 KiB |
| Cheaper planted bugs | With a current seed one costs about 5 s, of which `javac` is 1.2. Only stale seeds make them dear |

## What is left

The guess that the tests mostly wait was half right. The long classes do: `ArchiveOwnerIT` now takes 251 processor seconds in 440 s, `DamagedRecordIT` 119 in 180, and `LogArchiveIT` 422 in 563. The short ones, which mostly start nodes and commands, take 1.5 cores or more.
So the changes above free cores, and hardly shorten a class. The check's time is still the sum of the classes over the number of clusters, so more clusters should now pay. With 12, all 88 classes passed once, in about 15 minutes beside other work at a load of over 100. That has not been timed on a quiet machine.

- **A node's start** costs 5 to 6 s. A quarter is the first compiler. Armeria spends 5% on generating JSON code that is never used, in a static initialiser that no option avoids.
- **An idle node** takes a tenth of a core in its first minute, so a minute of waiting costs as much as a start. Its threads wake about 1,000 times a second with cold caches. `core` has over a third of that time, and the rest is flat: the chores, the watcher of calls and its saver have about 5% each.
- **A command** costs 1 to 1.4 s, and `Shell.eventually` starts them without a pause.

Sharing a cluster among a class's tests would save more than any of these, but most of the long classes destroy theirs.

## One class runs first, and alone

`SlownessIT` requires `status` to name each fault within 10 s, and no cause in between. On a busy machine the nodes rightly name their processors. In a check at a load of about 150 it named a starved node after 9.7 s,
against 5.7 to 6.4 s in four runs on cores of its own. So it now runs while the start caches are trained, before the other parts begin. The tests on real nodes waited for that training anyway.

## A third look found nothing large

`brief.options` was tried on 57 of `store`'s test classes, old and new at the same moment, once: 226 to 214 processor seconds. The short classes gain and the long ones lose. That is under 1% of the check,
and the tests of racing readers would less often run fully compiled code, so it was left out.

The tests on real nodes were sampled for 150 s of a whole check, on a saturated machine. Of about 2,500 processor seconds, nodes took two thirds, commands a fifth and the tests' own processes 7%.
In the nodes the two compilers took 22%, `core` 13%, the start's main thread 10% and `front` 9%. No other thread had 3%. So halving the check takes fewer starts of nodes and commands, which means rewriting tests.

That check ran twelve clusters at once, beside other work, at a load of 100 to 300, and 88 of its 89 classes on real nodes passed. The other had [a race of its own](steady-tests.md#four-more-from-one-check-at-a-load-of-200).
The closest any came to its time limit was 318 s of 400, in `LogArchiveIT`, for a test that takes 100 s on cores of its own.

In the next such check that test ran out of its time. Twelve clusters had saved about 150 s, but a check that fails by chance costs far more, so it runs eight again.

## Six clusters

With eight, the check of 0.5.0 still failed in five runs of six, each time in another test. Most of [those races](steady-tests.md) needed a thread that was kept waiting.
In the check's first minutes, beside other builds, some thread waited for a core 60% of the time, and those are the minutes in which the longest classes run. So it now runs six clusters.
That mends no race, and makes the check longer: 1,269 s in its first run, against 917 with eight on a machine of the same kind. The races themselves were hunted at the old load and above it.
