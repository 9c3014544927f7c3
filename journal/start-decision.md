# One function decides a start

**Decided:** the server gathers facts about the disk, and one pure function judges them. One value lists what keeps a node from voting or serving. Small records share one class.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

In release 0.2.0, 22 mechanisms in seven packages decided whether a node may vote or serve. Their order was the order of lines in a method that no in-process test ran,
and the simulator had a shorter copy of its own. Six statements marked a disk as lost, and none stored why. `/readyz` kept a third list of conditions,
which [lacked one](bugs/ready-without-the-application.md). The simulator inherited eight default methods that all answered that nothing was wrong.

## Options

Only those marked as kept were built. The others were ruled out by reasoning.

| Option | Result |
| --- | --- |
| Put the witness, the logbook and the marks into one file | No. They are worth having only because one accident does not set them all back |
| Keep the places, and make all comparisons in one function | Kept: `StartRules`. [The architecture](../docs/internals/architecture.md#the-path-of-a-start) has its table |
| Describe readiness in the status, beside the flags that decide | No. Two lists drift apart, as the probe's had |
| Derive the flags from the list that is printed | Kept: `Readiness`. A step of a ready node allocates nothing for it |
| Always open the client port before consensus starts | No. The port opens up to a second later, and a node whose process merely restarted may be needed for a majority |
| Do so unless the node resumes, and count the 2 s hold from the port's opening in every case | Kept |

## Small files

A [damaged file counted as a missing one](bugs/damaged-small-file-counts-as-absent.md). Refusing to start would have turned a flipped bit into an operator's job, so each file instead holds back only what it guards:
[the manual](../docs/operations.md#damaged-data) has the list. The two that are overwritten in place, the logbook and the Pending writes, keep two copies, so that one flipped bit costs nothing.
Going without `suspects`, `flushed` or an archive's bookmark is safe. The vote file and the witness keep their own code: the first must tell a sector that cannot be read from a bad checksum, and the second is mapped memory.

## The logbook holds a head

An ID shows that a log is too short. It does not show that an old image has run elsewhere meanwhile, and has grown past that ID in another history. A head does, and becomes a floor at each start.
It begins with the ID, so 0.2.0 can still read the file. The logbook in the old folder is kept current until the first head, because until then a node may go back to 0.2.0.

A lone node whose newest segment was shortened looks as if a write was torn. Its logbook shows the loss. With the logbook gone too, only a client's head or the archive can.

## What the seeds catch

Random faults kept old disks to a minority, which is harmless whether or not a node notices. So the logbook and the birth mark could not matter to any seed.
One new fault sets every folder back, leaves just one of those signs, and later returns the right disks. Another deletes a node's state.

Each patch below breaks one fact. The seeds are those of the day on which the faults were added; any change to the protocol deals them anew.

| Patch | First seed | Caught by |
| --- | --- | --- |
| `start-ignores-birth-mark` | 8 | `COMMITTED_FOR_GOOD` |
| `start-forgets-loss` | 8 | `COMMITTED_FOR_GOOD` |
| `start-takes-lost-state` | 11 | `PROGRESS` |
| `trust-witness` | 19 | `PROGRESS` |
| `start-takes-short-log` | 92 | `NODE_STOPPED` |
| `start-ignores-installed` | 131 | `NODE_STOPPED` |
| `start-ignores-damaged-logbook` | 171 | `UNIQUE_IDS`, `PROGRESS` |
| `start-ignores-logbook` | 251 | `FALSE_STOP` |

No seed has a damaged identity, a changed list of members or a `flushed` file. `StartTest` covers those facts.

## What went wrong

The first test of the shortened segment on a real node cut segment 1, while the write was in segment 3. The node had lost nothing, and rightly served on.
The second looked for the missing ID in `limited_by`, which gives only the first obstacle of a roll call. It now reads the list of failed checks.

Starting consensus after the port had opened defeated the hold. The core never saw the port closed, and so counted its 2 s from the making of the replica.
A real lone node led 1.5 s after it began to listen. The hold now counts from the first step that sees the port open.

A patch that ignores the vote in the witness seemed to be caught at seed 4566. That seed also failed without it, on [a real bug](bugs/lost-oldest-segment-passes-for-committed.md).
No earlier seed catches the patch, so it was left out, and `StartTest` covers that fact too.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [architecture.md](../docs/internals/architecture.md), "The path of a start":

| | Class | What happens |
| --- | --- | --- |
| 1 | `DataFolder`, `Storage` | The folder is locked, and the engine and the log are opened. The log drops a torn tail, and ends early at damage |
| 2 | `Start`, `DiskEvidence` | The log is brought into line with the engine. The facts are gathered: the ends of both, the vote, the identity, the members, the configured incarnation, the birth mark, any founding order, the witness and the logbook |
| 3 | `StartRules` | The first row of the next table that applies decides. The node logs the decision with its reason |
| 4 | `Assembly` | The peer links open and the `Replica` is made. The logbook's head becomes a [floor](../docs/internals/consensus.md#floors) |
| 5 | `Front`, `CoreThread` | The client port opens, and then consensus starts, so that clients can show their heads first. A node that resumes starts consensus at once, since its peers may need its vote. Until it has heard a leader, no node stands for election within 2 s of opening that port, except to found a cluster |
| 6 | `Follower` or `RollCall` | Unless the node has resumed, a leader or a roll call [confirms](../docs/internals/consensus.md#rejoining) it. It then **votes** |
| 7 | `Replica`, `Readiness` | It hears a majority's clocks, and applies all that a leader in office has committed. It then **serves** |
