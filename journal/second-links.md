# A second link for each unflushed segment

**The problem.** Somebody who finds a disk full deletes the largest files whose names say "log". Until the state's next flush, about every 10 s,
those files are the only durable copy of a lone node's commits. Release 0.2.0 had three mechanisms for this, and still two ways to lose:
[a crash soon after the deletion](bugs/deleted-unflushed-segment-cuts-the-log.md), and [a deletion after a quota had stopped RocksDB](bugs/deleted-log-on-a-full-disk.md).

| Option | Survives an immediate crash | Needs room | Result |
| --- | --- | --- | --- |
| Flush the state as soon as a file is missed (0.2.0) | No | For a whole flush | Lost all 200 writes under a quota. A lone node needed `recover` even when it worked |
| Write the segment back from its open descriptor | No | Up to 64 MiB, and only the newest segment is open | Not built |
| A second hard link to every segment of the log | Yes | None | Not built. Deleting the log would then free nothing, so the operator would go on to delete the links |
| **A second hard link until the state has flushed the segment** | Yes | None | Chosen. All six cases of `DeletedLogIT` keep every write, with no operator |

`GuardedLogDisk` wraps the log's folder, so the writer and the recovery scan did not change. The writer already looked for its newest file after every sync, and that look now puts the file back.
The emergency flush went, and with it the node that must not be killed.

## What nearly went wrong

- **Links can be stale.** A node may go back to 0.2.0 during an upgrade. That release truncates and trims segments, and leaves their links alone. Linking those back could put Invalid entries in front of the log.
  So the links count only if the newest segment has one. With that rule taken out, `DeletedSegmentTest.segmentsThatAnEarlierReleaseTruncatedDoNotComeBack` fails.
- **A spare and a segment must never be one file.** The link is made before the rename that names a segment, so that a full disk leaves nothing half done. After a crash between the two, linking it back would
  let the next reuse of that spare overwrite the segment. So a file that the log's folder still has, under any name, is not linked back.
- **The links have no suffix,** since `find -name '*.seg' -delete` would take both names.
- **`log/` may be a volume of its own.** Links cannot cross volumes, so they are then in `log/.unflushed/`.

**A wrong guess.** I expected the existing tests to pass unchanged. `LostRevocationIT` failed, because it destroys a log by deleting `log/`, and the log came back. It and two tests like it now delete the links too.

**Cost.** One link and one sync of a folder for each segment, on the writer's thread, and one more sync on the trimmer's. That was not timed by itself.
The simulated disk has no links, so the simulator still treats a deleted segment as lost, which is what happens when both names are deleted.
