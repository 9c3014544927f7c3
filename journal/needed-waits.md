# Which waits a right answer needs

**Decided:** the four [waits in the guarantees](../docs/guarantees.md#waits-that-keep-answers-right) stay.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Nodes that are sound sometimes wait, and an operator takes that for a bug. A wait is needed only if there is a *twin*: another history in which the waiting nodes have the same disks and hear the same messages, and in which going on breaks a guarantee.
No rule can then go on in the one and wait in the other. I looked for a twin of each wait. This page is reasoning, except where it names a test.

| The wait | Its twin | What going on would break |
| --- | --- | --- |
| Of A, B and C, A is gone and B has crashed and rebooted | A and B committed a write while C was cut off. B then returned on an earlier image | B and C elect a leader without that write. See `RejoinTest.aHolderWithARestoredDiskCannotEither` |
| A is gone, B is stopped on purpose, C dies, and A and B return | B started once in between, was confirmed by C, and committed with it. It then returned on an image of its stop | A and B elect a leader without that write |
| B starts twice after a planned stop, among seven with three gone | Its first start was confirmed, and committed with the three that its keepers cannot reach. It then returned on an image | B and its keepers elect a leader without that write. See `PlannedRebootTest` |
| A majority has rebooted, and the archive does not answer | All of them are on old images, and the archive has the later commits | The loss would be silent, against guarantee 13. See `ArchiveAheadTest` |
| A node restarts alone, and gets a committed read with no version | Its member ran on a spare machine meanwhile, and served a later version | One node would step back. See `RejoinTest.aMachineThatReturnsAloneDoesNotStepBackFromWhatItsSpareServed` |

## What would separate the twins

- **A counter that no image sets back,** in hardware or on another system, would end the first four. It would be a new dependency of every start.
- **Keeping the witness good at a planned stop** would end the second, if B's machine was not rebooted. But C could then confirm a copy of B while B's own machine resumes beside A. So that wait is the price of [planned reboots](planned-reboots.md), which need one fault where it needs two.
- **The operator's word** does separate them, and is what `recover` and `archive waive` are. For the last wait it is a read that names its version with `at`.

The last wait also stays among the known issues, with its test, since [an earlier manual promised that read](bugs/restarted-survivor-serves-nothing.md).
