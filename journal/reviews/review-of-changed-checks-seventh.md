# Seventh review of the changed checks, and of the arguments for the open bugs

A model that wrote none of this read every change to a test, checker, drill or simulator rule from 6c76ee55 to 8d666641. It also read changes that had not yet landed, which are marked "(pending)".
No test was turned round to assert a bug, and no fault test was given an easier limit, timing, workload or seed. Two known issues lost their tests and rows, although their cases remain.

## What was run

Everything else was only read. No real node, simulation or planted bug was run.

| Run | Result |
| --- | --- |
| `OpenFilesTest`, `KernelPulseTest`, and the new cases of `GuardTest` and `JarLibraryTest` | They passed three times at the lowest priority, twice at a load average of over 100. |
| `EmbeddedStoreTest`, `StoreFolderTest` and `PooledWritesTest` | They passed in their one run. |

## Changed tests

| Test | Verdict |
| --- | --- |
| `ResumedSnapshotTest.aTrueHeadStopsThePairThoughItWasNotYetSigned` | It was deleted with its row, but the bug is only narrowed. A feed's reader and a caller that shows no signed head still hold an unsigned one. By reading, so does a client whose follower reports a commit of a term that its own watermark has not reached. |
| `ArchiveAccessTest.aParentThatIsCutOffFromEverythingStops` (pending) | It was given another story, in which the take-over is refused. With `--old-nodes-stopped`, which is the usual way, the first story still loses writes. |
| `ResumedSnapshotTest.thePairWaitsAlsoWithNoHeadInReach` | It keeps its steps and its mark. Its new description fits them. |
| `Stage.tryHandOver` | It is stricter than at 6c76ee55, which excused every `UNKNOWN`. Beside 7e9014ae it excuses one more message, which stands for the election that the drill always allowed for. That is sound. |
| `SetBackClusterIT.isWell` | It is stricter, since "out of touch" is excused only twice. |
| `CutOffIT` | It is stricter. The session with a token is checked again, beside the one without. |
| The former known issues of `UpgradesTest` and `ApplicationUpgradeIT` | They keep their cases, and require more. The events of a jar that is gone have a known issue of their own. |
| `ReissuedIdsTest.aForkWithinATermIsSeenThoughTheLogIsTrimmed` | Only its mark was removed. A rebuilt node has a new known issue. |
| The test of the bound in `PooledWritesTest` | It is as strict. It first fills the new shelf, and keeps its assertions. |
| `OwnDiskTest` (pending) | It is stricter. Every bare mount point is refused, which covers the deleted case of a listed one. |
| `ArchiveAccessTest`'s case of a successor's word, and `DismissalsTest` (pending) | They are stricter. A stop ends only once the archive has shown the take-over and then its undoing. |
| `ArchiveOwnerIT` (pending) | Its take-overs have a longer timeout, since the command now waits for the old nodes. It keeps its assertions, and gains some. |
| `ClusterOptions`, `RestoredHeadsIT` and `MountedConfigIT` (pending) | They are as strict. They only say that their archive's disk is meant. |
| `Damage` | It is as strict. It passes over the new files of hashes, so that it still damages a segment. |
| `Machine`, `Node`, `Operator`, `FaultyDisk` and the planted patches | They are as strict, with the same faults and bugs. |
| The other changed tests | They only gained cases, or followed a changed signature. |

## Promises and assumptions

| Change | Verdict |
| --- | --- |
| A machine that was suspended for over 3.5 s counts as rebooted. | This widens the assumption "Reboots" and a wait in the guarantees. It is the recorded cost of a fix, and risks no data. The time grows with the lease. |
| The operator vouches for the old nodes (pending). | This is a new assumption, and was not listed as one. |
| A node that was only told of a take-over stays stopped (pending). | Undoing a take-over that its archive never showed now takes a step by hand. The manual says so. |
| A client believes a lone voter. | This is a new exception to the check for revoked nodes. The manual states it. |
| The row about memory and open files has gone. | The files have a tested bound. Memory under heavy load was not fixed or measured, and is now listed as never run. |
| The rows about a full disk, large jars, a revoked name, a receipt and Pending code have gone. | Each has a fix and a test. The embedded store's full disk has a new row. |

## Results that may depend on chance

These are leads from reading, and none was seen.

| Test | Risk |
| --- | --- |
| `ArchiveOwnerIT`'s take-overs of a running parent (pending) | The take-over gave up after 4.75 s, and the parent noted its stop only at its next look, up to 3 s later. A busy disk could use up the rest. |
| `ArchiveOwnerIT.aRehearsalWithoutAMajorityTakesNothingOver` (pending) | It asks just after the second node has stopped. It is steady only if the take-over needs a fresh answer from a majority, and not merely a lease. |
| `SetBackClusterIT.isWell` | A stall that outlasts a lease by three runs of `status` fails it. The risk is small. |
| `HeadsIT.theReplyThatCallsAWriteCommittedBringsItsSignedHead` | An election among its writes could fail it, through the follower's case above. The risk is small. |
| `GuardTest.aFunctionThatOnlyWaitsForAProcessorIsNotSuspended` | It has ample room as `bin/check` runs it. If the whole JVM has the lowest priority, up to 1.5 s of its 2 s are charged. |
| `FullFolderIT` | It looks for its complaint in the last 20 lines of the log, every 20 ms. The risk is small. |

## Arguments that no fix is possible

| Open bug | Verdict |
| --- | --- |
| A resumed snapshot votes (`resumed-snapshot-votes.md`). | A fix is left to try, since nothing is proved for a node that was stopped. The pulse's socket could outlive the process, in the service manager's store of descriptors. The row also leaves out a running node's snapshot that is under 3.5 s old, and a process that is killed before its next look. |
| A rebuilt node passes a head of a fork (`trimmed-log-hides-a-fork.md`). | The argument holds for a bounded disk. It does not cover a rebuilt node, which could fetch its peer's hashes with the state. That is left to try. |
| The last commits have no signed head (`last-commits-have-no-signed-head.md`). | It holds that an unsigned head must stop nothing. Signing each page of a feed, and each reply, is left to try. |
| Old images issue an ID again (`one-slow-clock-brings-a-term-back.md`). | The argument holds, since two clocks cannot show which is wrong. But one fast clock of two now ends the date's protection, where it took both before. That case had neither a row nor a test. |
| A replaced cluster goes on (`replaced-cluster-is-not-told.md`). | The sixth review's second proposal was built (pending). What is left needs a false word from the operator, and a lease would only shorten it. |
| Events are skipped once their jar is gone (`feed-skips-a-removed-application.md`). | The argument holds for one node. A peer's folder or the archive may still have the jar, so the case could be narrowed further. |

The other arguments have not changed since the sixth review.

## Since the review

The authors have put both known issues back, added one for the fast clock, and listed the new assumption. The take-over now waits for 30 s, and greets twice. The reviewer read these answers before they had landed, and ran none of them.

## A second reader

Another model that wrote none of this read the changes from 8d666641 to 4885ec86, and ran nothing. No test was turned round or given an easier seed, and no numbered guarantee is weaker. The assumption "Old nodes" was withdrawn, and its case is listed as an open bug.

| Test | Verdict |
| --- | --- |
| `ArchiveOwnerIT` | Two take-overs get 100 s instead of 10 s, since they now await the old nodes. It gains assertions. |
| `MosaicTest` | Its workload changed: it ends compactions and adds 20 transactions. It is stricter, since it spoils up to four tables in turn and never skips. |
| `UpgradesTest`, `ArchiveKeyTest`, `NotaryTest` and `LossyRecoverTest` | They keep their assertions and gain cases. |
| `ArchiveAccessTest`, `DismissalsTest` and `RestorationTest` | They are stricter. |
| `OwnDiskTest` | Its known issue is now a plain test, which covers the deleted case of the table of mounts. |
| `ClusterOptions`, `RestoredHeadsIT` and `MountedConfigIT` | They only declare that the archive is meant to be on their own disk. |
| The planted patches | They plant the same bugs. Two now use a story instead of seeds, so they no longer test the random search. |

It found guarantee 11's restored clause only partly true, since `OtherThreads` cannot see virtual threads. That was not run.
It also noted that the storm on hot keys left the open bugs without a fix. The collapse could not be reproduced, but two elections of an earlier run remain untraced, and the last run was cut short.
