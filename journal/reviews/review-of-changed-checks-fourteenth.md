# Fourteenth review of the changed checks

An independent reviewer (a model) read 040f22e6 and 20dc41d3's bounds, which the last review had not seen, and every change to an existing test, drill, benchmark check or harness from 129ce416 to f5310e0e.
It had written none of them, and ran none of their tests but the engine's. Two were weaker, and both have been restored.

## Weaker

| Change | What was lost | What restored it |
| --- | --- | --- |
| 040f22e6 has the store tests' `Rig` choose the merges in Java by the format | No test had the earlier format together with those merges, as every node has in the middle of an upgrade. An engine that opened its database again, as after an install, lost the merges too | 8c99aaae, by the reviewer. Another model read it |
| The client's tests on fake nodes run on a stepped clock | A request had to come within 20 s, and could then come after any stepped time. One that never came would have hung the test | be97be30 fails after 20 stepped seconds |

## As strict

| Change | Why |
| --- | --- |
| `ShippedRunsTest` allows 1,440 and 1,490 bytes, where it allowed 1,500 | These are the bounds that the last review asked for |
| The stepped clock otherwise | Every assertion stays, and the test of a pin's renewal no longer tolerates a resend. The client's real timers are now run only by the tests on real nodes |
| A wait's floor leaves out only a voter that the run has frozen | The floor can only be lower, and the excess higher. Only `bench failover` names such voters, so a drill that loses a region overstates its excess |
| `SlownessIT` runs alone, before the other parts, and waits for the first waits | Its faults and assertions are the same. On a loaded machine the nodes rightly name their processors, so its "no cause" was wrong there. Nothing now shows which causes a loaded machine is given |
| `LogArchiveIT` waits for health before it takes the archive away | After a power cut the nodes are meant to wait for the archive, so the test raced with the rule that it checks further on |
| `PeerLoopTest`'s duty takes only the tasks that it began with | A task that is posted during a turn now needs its own wake-up, which is stricter |
| `ProceduresIT` waits for a node to die before it counts the dead | The resend can be answered while the first process is still ending. Exactly one must still have died |
| A load takes accounts in XTS for no real money | That code is reserved for tests, and a drill's own probes use it |
| `PaceTest` gives the pace its start | The bounds are the same |
| `MosaicTest` loses two marks of known issues | Both cases keep their assertions, and one gains another. The new case with random damage passes on any refusal, as `anyDamageGivesTheTrueStateOrNone` does |
| `CheckpointFilesTest`, `FlushTest`, `RetentionTest`, `MetamorphicTest` and `MosaicTest` also run in an embedded store's format | This restores what the last review found weaker. `MetamorphicTest` and `MosaicTest` run only some of their cases so |
| A drill takes several drivers | The first driver checks the books and events of all. Another's delays count by half seconds, so up to that much of a fault's end is charged to the time after it. Replicas are compared unless `--no-digest` is given |
| `design-size` times a new replica from its own start | That leaves out only the time until an operator has started it |
| `ArchiveTest` also runs with small chunks, and `ModelCluster` can thaw a node that stays stalled | The old cases and seeds are all kept |

## The reviewer's own changes

The load's opening of accounts halves a batch whose call fails, since the demo ended on three busy cores when one outran its time limit. A lasting failure still ends the run.
`FrozenFormatsIT` asks the same of the earlier releases' data as before. The data of 0.5.0 has further assertions, and needs no move to a newer protocol.
It now runs `advance-time` before it pays, as the manual says for a state that is over a week old. Without that it would have begun to fail a week after a freezing, which a run with the clock 400 days ahead showed.
