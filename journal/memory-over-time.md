# Does a node's memory level off?

**Found:** no leak. All memory that is in use is level. But in the first hour the resident memory still rose by 2 to 3 MiB a minute, as the allocator kept more freed memory. **So it has not been shown to level off.**

## The run

The build was `df288d4f`. One node and its driver shared two cores, with a heap of 2 GiB and an engine's budget of 256 MiB:

```sh
tidemark bench aging --voters 1 --seconds 4980 --warm-up 150 --rate 2500 --seed 6305 --full --accounts 50000 \
  --banks 12 --connections 36 --wide-reads 1 --followed 2 --rewrites 10 --rewrite-bytes 8000 \
  --node-heap-mb 2048 --node-memory-mb 256 --node-jvm-option=-XX:NativeMemoryTracking=summary
```

Every retention was 415 s, the archive copied the state every 218 s, and every bank followed its events.
Beside that, a script came with a new connection and client token twice a second, scanned pinned versions, and opened feeds. It reset half of those connections, and abandoned half of its pins.

Every 30 s a sampler read `/proc`, the metrics, `jcmd`'s `VM.native_memory` and `System.native_heap_info`, and RocksDB's own properties.

## The first hour

That is 8.8 million writes. Each figure is the median of an eighth of the hour. Sizes are in MiB.

| | 1st | 2nd | 4th | 6th | 7th | 8th |
| --- | --- | --- | --- | --- | --- | --- |
| Resident | 2,719 | 2,874 | 2,938 | 2,992 | 3,029 | 3,035 |
| The old generation, after a major collection | 334 | 454 | 440 | 448 | 422 | 428 |
| `malloc`: in use | 511 | 522 | 540 | 534 | 537 | 537 |
| **`malloc`: freed and kept** | 201 | 265 | 308 | 359 | 399 | 401 |
| The JVM's own, beside the heap | 285 | 293 | 312 | 311 | 312 | 311 |
| Direct buffers | 31 | 31 | 31 | 31 | 31 | 31 |
| RocksDB's block cache. Its write buffers and readers are under 1 | 33 | 38 | 38 | 37 | 37 | 38 |
| Threads | 155 | 155 | 156 | 156 | 156 | 156 |
| **Mappings** | 878 | 938 | 1,520 | 1,690 | 1,717 | 1,770 |
| **Open files** | 327 | 398 | 485 | 531 | 546 | 566 |
| Files of large values | 23 | 68 | 160 | 220 | 242 | 268 |
| The node's disk | 510 | 1,104 | 1,788 | 1,914 | 1,947 | 1,980 |
| The archive | 493 | 2,189 | 5,004 | 6,091 | 6,318 | 6,258 |

Three things still grew:

- **Freed memory.** The process had 166 of glibc's arenas, and each stays at its own peak. The largest had 54 MiB, and almost half of all the free memory lay in six of them. This is [the known effect](cold-data.md#the-allocator), whose cures apply only to nodes with under 8 GiB, since they cost 3 and 7% of the processor time.
  No cure was tried here. The next step is to time a fixed `glibc.malloc.mmap_threshold`, or a limit of some tens of arenas, on the rig and then in this run.
- **Mappings** rose at each copy of the state. The new ones are all pieces of ZGC's heap, which has at most one for each 2 MiB. There were 858 of those 1,024.
- **Open files** rose with the files of large values, since each flush adds one and each stays open. Small ones are joined only beyond 1,000 files and one for each 2 MiB. So that is their bound, and the run was far from it.

I took the archive's growth for a fault at first. It holds about two retentions of log and four copies of the state, and each object twice, so it needed seven retentions to level off.
After 55 minutes I made the twins of its pieces hard links, to save disk. The table counts them twice.

## The end of that run

It ended after 85 minutes, with no violation. **Its last half was not level.** The memory in use by `malloc` stayed at 537 MiB, but what it had freed and kept rose from 402 to 446, and the old generation from 432 to 464, which was not traced.
One trim of the native heap then gave back 133 MiB. So `-XX:TrimNativeHeapInterval` is a third cure to time.

## Three nodes did not fit

The run was meant to have three nodes for two hours. Two cores did not hold 3,000 or 1,500 writes a second with three. They held 1,000, with waits of 0.2 to 1 s, until a compile shared them.
The backlog then reached 100,000 writes, and was no smaller five minutes after the compile. The heaps of 1 GiB stalled allocations, links timed out, and the lead moved about once a minute. I ended that run after 35 minutes.
In its last 20 minutes, one node's `malloc` had 513 to 550 MiB in use, and it had 156 to 158 threads.

So **replication has not run for hours,** and neither has anything near the peak rate.
