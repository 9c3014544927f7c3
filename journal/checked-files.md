# Checked files

**Decided:** the state keeps all files of its last checked list until the new files of values have been read back, and a start goes back to that list if it is in doubt.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

RocksDB lists a new file of large values without reading it back. A compaction then deletes the files that the values came from, so [one bad write](bugs/rocksdb-files-are-not-read-back.md) lost them on a lone node.

## The options

Only the first and the last were built.

| Option | Why not |
| --- | --- |
| Write a bad file's values again | Only a flush still has them, and a crash in between leaves the bad file in use |
| Check the file in a listener | The Java binding has no event for such files, and a listener cannot fail a job |
| Hold the old files, and copy the values out of them | After a crash nothing says which old file has the value that a key points to. A guess could bring back an older one |
| Keep second links to all files | The engine would free each file in one step, where RocksDB does so slowly to spare the log's syncs |
| Hold the files with iterators, and note the length of RocksDB's list | Chosen. Every prefix of that list is a state that a crash could have left, so going back needs no new reasoning |

A start does not read the doubtful files. If the newest list has other files of values than the checked one, it goes back, which costs at most one flush's replay and a compaction.
It never goes back behind `reach`, so a record that an earlier release has ignored does no harm.

## Wrong guesses

Closing the iterators at a stop let RocksDB delete the held files, just after a bad one had been found. The test's case `STOP` showed it. Such a stop now turns deletions off first.

Expired files were held too, for up to a second, and two cases of `RecordTest` failed. The expiry now makes a check itself.

## Cost

Each flush makes one more small synced write and lists the files a few more times. A compaction's old files stay for about a second longer, and in an embedded store until its next commit.
After a flush's bad file of values, the storage is now opened again, as after a bad table. None of this was timed.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [storage.md](../docs/internals/storage.md), "Failures":

| Condition | The engine reports |
| --- | --- |
| Under 32 MiB free, or no space or quota for a flush or a compaction that writes wait for | `DISK_FULL`. It keeps answering reads, and resumes when space returns |
| A bad checksum, a missing file or an unreadable sector, also one that keeps a file from being opened | `DAMAGED`. The node [replaces that file of the record, or else its state,](../docs/operations.md#damaged-data) from a peer or the archive |
| An unknown format number | `UNKNOWN_FORMAT`, and leaves the folder alone |
| Any other I/O error | `FAILED`, and the node stops |

The engine buffers no more than the disk has room for, and the log leaves it that room and 16 MiB. So expired
history goes even when it has filled the disk.

Each file that a flush or a compaction writes is read back, and so is each that a node fetches. If the disk has stored one wrongly, it is written again. For large values and some tables the node
must open its storage again for that, and it stops at the third in ten minutes. An embedded store's commit throws instead, and the store must be opened again.
A compaction's old files stay until then, which is about a second longer on a node, and until the next commit in an embedded store.

A start checks its list of files against `reach`, and deletes nothing if the list ends too early. Each node checks its files' checksums at most twice a day, at 8 MiB a second or as much faster as it takes to finish in a day, and its list of them every 30 s. A checkpoint replaces
nothing until every file has matched its checksum and the whole has been opened once. A node whose file
fails at a peer is told, and repairs itself.
