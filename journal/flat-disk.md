# A disk that stops growing

**Decided:** With an archive, the record retires once the free disk has no room for a second state. A copy to the archive does not read unchanged files. Undated request IDs are refused just before they would fill the disk.
**Still holds:** Yes. None of it has run for days on a full-sized disk.

## When the record retires

It used to retire early only when under a quarter of the disk was free. By then a peer's copy no longer fitted beside the state.

| Way, by reasoning | Flaw |
| --- | --- |
| A default retention of two days | A small user, whose disk would last for years, would get `TOO_OLD` for last week's listing |
| A budget in bytes for the record | One more setting, which must follow the volume's size |
| **Retire while the free disk is under 1.25 times the state** | Over half of the disk stays empty |

## Copies of the state

Each daily copy read every file twice, for its checksums and for its pieces' hashes, and read every shared piece back from the archive. Data files never change, so the copier now remembers their pieces by inode, size and time.
At first it kept that only in memory, so the first copy after a start read everything. It is now also in a small file, without which that still happens. Each copy reads back a thirtieth of the shared pieces, or 64 MiB if that is more.

The record was still archived twice, in the log and in the copies of the state, until it got [files of its own](record-files.md#archived-once).

## Undated request IDs

Forgetting old ones would allow a payment to be made twice, so none is forgotten without an operator's order. A full disk stops every bank, and a refusal of all undated IDs would hit banks that hold few.
So the warning names the holders, and the refusal hits only the largest. It is made where a write is executed, and applying the log never asks, so replicas with different disks cannot diverge. Resends are still answered.

The first rule compared the IDs only with the free disk. So on a disk that anything else had filled, `status` blamed the IDs, and a bank with one megabyte of them got `FORBIDDEN`, which no client retries.
Now the IDs and the free disk together must also be over a quarter of the volume. A share of the state would not do, as another program's file is no part of it. A half would leave a disk unguarded whose accounts and last day take half. The quarter was chosen by reasoning.

`FillingDiskIT` tries both this and early retirement on a real node. A node stops taking writes at 32 MiB free, so a refusal needs over 320 MiB of IDs, which is ten million. The test therefore pads a few real IDs with large rows.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [runbooks.md](../docs/runbooks.md), "Full disk":

- A node with a full disk goes on for as long as its log's spare files and its memory last. It resumes once there is room, or its history has expired, and may close its connections as it does. RocksDB may log an `IllegalArgumentException` about a `BackgroundErrorReason`, which does no harm. A node that is started on a full disk waits for room too.

From [runbooks.md](../docs/runbooks.md), "Undated request IDs":

- When the free disk is under a tenth of their size, an identity that holds over a quarter of what is free gets `FORBIDDEN` for new undated IDs. Its resends, look-ups, cancels and dated IDs are still answered. The refusal ends by itself when there is room. It goes by the leader's disk, so give all nodes the same size. If other data takes three quarters of a disk, the IDs are not what fills it, and there is neither a warning nor a refusal.
