# A model test around the real restore

## The problem

One question caused about 92 of the bugs up to 0.4.0, with 43 losses: which history and which place are the real ones? Each wave of fixes to take-overs bred new ones, and testers found them one at a time on real nodes, at minutes for each try.

`ArchiveChainsTest` could not have found them. It wrote the take-over's record itself, so it ran none of the command's decisions. It had one place, and no mirror, revocation, rotation or failure.

## What was weighed

| Option | Why or why not |
| --- | --- |
| The command itself, on folders and RocksDB | Not tried. Its terms come from the wall clock, so a retention would take real minutes, and no single call of a folder can be made to fail |
| The `Restorer` on simulated time, with memory for stores and engines | Chosen. `ChainedRestore` repeats the order of its five steps, and decides nothing |
| A model that reads the archive's records | It would repeat the gate, and its mistakes |
| A model of commits as a tree | Chosen. A place is a list of commits, a set of revocations and a link to the next place. A take-over drops a commit if the restored one does not descend from it |

The test's operator follows each refusal's advice, and sometimes first names a wrong ID. `Chain` lists what is asserted.

## What it found

The first 400 seeds, on the gate's first version, showed two faults. Both were mended before any release.

- **A take-over from a mirror dropped commits unasked** if the real archive could not be read, here for a file of keys from before a rotation. One seed showed it. An independent tester (a model) found the same on real nodes.
- **A dead end.** The archive had moved, and the new place was lost. A take-over from the old place was told to use the new one, even with `--old-archive-lost`. About one seed in ten showed it.

Four more seeds failed by the model's own fault. It had called an archive lost that only an old key could not open, and had restored from a folder whose place was lost, past a successor that nothing led to. In both the operator vouches falsely, and no gate can know better. The generator now does neither. Seeds 0 to 319 pass on the mended gate.

## Planted bugs

Each was put into a copy of the package, and run with seeds 0 to 39.

| The bug | Seeds that failed |
| --- | --- |
| The gate ignores what the archives know | 37 |
| A rehearsal takes a used place over | 28 |
| A take-over that failed cannot be repeated | 24 |
| Any `--give-up` will do | 21 |
| Only one place's revocations are applied | 10 |
| A successor does not say where it went | 7 |
| A move leaves the revocations behind | 3 |
| The gate ignores what the folder knows | 2 |
| A parent that fails to answer is passed over | 0, and then 3 of 20 |
| An end that cannot be read is passed over | 0 |

**A wrong guess** was that a failure at a random call would soon hit each one. Only a few calls of hundreds find the parent, and they matter only beside a mirror. So an order that the gate refuses is now run again for each of its calls, with that one failing, and must stay refused. Doing so for every order caught the ninth bug in 3 seeds of 20, but cost several times the rest of the test. A chain now does it for one backup and one mirror.

The last bug still passes. By reading, the gate judges before and after the load, so it takes two failures.

The chains used to forget the IDs that a recovery had given up whenever a take-over went to another place. They now keep them, and no restore from the new place gives one.

## What it leaves out

- The load into RocksDB, the command's options, `init --from`, and the rule about old nodes. Tests on real nodes have those.
- A rehearsal's own archive or folder that a take-over later uses, a take-over run again after its cluster has run, and archives of earlier releases. A tester found faults in the first two on real nodes, so add them next.
- Damaged objects, which `ArchiveTest` and `TwinStoreTest` have.
