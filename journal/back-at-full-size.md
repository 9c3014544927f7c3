# Coming back at 300 million keys

**Decided:** The leader reads a lagging follower's log ahead of sending it. A node fills its hot cache and rebuilds its index on several threads, and warns clients off while the cache fills. While it applies a backlog, the cache and the receipts' tree wait.
**Still holds:** Yes. A restarted follower now catches up at the peak. So does [an empty replica](release-on-seven-machines.md#the-second-visit).

## The problem

On seven machines with 100 million accounts, at 90,000 transactions a second, a follower that was stopped for 15 s had not caught up 150 s later. One thread was still filling its hot cache. A new replica also has 100 million rows to index.

Figures below that name no other machine are single runs on one node with that state, 7.7 GB in the engine, on three cores of a shared virtual machine. The node was told that it had eight. That machine's speed changed by half within the hour, so compare only within a row.

## Catching up

The follower had cores to spare, and its log and its state moved together, at 65,000 to 120,000 transactions a second. So entries did not arrive. The leader read one message of 512 KiB, sent it, and only then began the next read.
Each read opened the segment, looked its file system up in the list of mounts, and made about ten direct reads. The leader's reading thread ran for a fifth of the time and waited as long for a core. A message of about 1,000 transactions so took 10 ms.

| Option | Outcome |
| --- | --- |
| Send a whole large read at once | Not built. Two megabytes on the leader's link would hold live entries up for about 10 ms |
| Send stored entries without unpacking them | Not built. Their checksum is of the unpacked bytes, so a damaged entry would stop the follower and not be found by the leader |
| **Read eight messages at a time, one read ahead, and send them by the ration** | Chosen. The cursor's reads also grow to 1 MiB, and the block size is looked up once |
| Have a neighbour send the old entries | Not built. It would spare the leader about 0.3 cores and 45 MB a second, and a far follower the long link. But the leader must then hold back and take over again, and in the leader's region the only neighbour was the busiest node |

| | Before | After |
| --- | --- | --- |
| The leader's reading thread, µs for a transaction, with three small nodes | 1.57 | 0.79 |
| That follower's rate, which its own uncompiled code limited | 148,000 | 151,000 |

So a leader with a quick disk and a free core does not show the fault. In the simulator, whose reads take 20 ms, three seconds' ration now arrives in under 4 s. It takes 5.0 s with one message in each read, even if that read runs ahead.

The ration of 96 MiB a second is about 210,000 transactions. It was left alone, since the follower's flush took about 5 µs for each on those machines, and so could take no more.

## The hot cache

| | Wall time, s | Processor time, s |
| --- | --- | --- |
| One thread, with a rest after each 50,000 rows | 170 | 108 |
| Three threads; the cache grows to its size while empty; 64 rows' buckets are fetched together | 26 | 55 |
| Those threads also share the first touch of the 8 GB, and slices are cut by size, on a busier machine | 32 to 37 | 78 to 82 |

By subtraction, the first touch took one thread about 11 s. With three, the memory is taken within 6. Whether the last row is a gain otherwise could not be told from the noise. Cutting at the files' ends left only five ranges, as the balances pack into 350 MB.
Half of what remains is RocksDB's iterator. The other half is the bucket, where each new entry moves all the others by two bytes.

The threads keep the usual priority, since readers wait for the locks that they hold.

Meanwhile the node reports a lag of 50 ms. Clients already [compare nodes by that](going-round-slow-nodes.md), so they come only from a node that is slower still, and nodes that are all cold stay equal. A failed check in `/readyz` would have taken a whole restarted cluster out of its load balancer.

**Open:** a node without clients does not compile the code that serves them. Those who come first after the warning meet the interpreter. Telling a few sessions the true lag from the start, and more of them by and by, should cure that.

## The record's index

| Option | Outcome |
| --- | --- |
| Copy the peer's index with its state | Not built. It adds a quarter to the copy and a second kind of file to its resuming and its count of room, and helps no restore or upgrade |
| **Up to four threads, each on some of the record's files** | Chosen. The indexer's own thread merges meanwhile |

A run must begin where the one before ends, which is at a row of its application. Letting a run end later would be wrong after a restore that cut between its last row and its end. So each span ends at such a row, near the end of a file.

The rebuild takes 73 s of processor time either way. It took 92 s on one thread, and 56 s on three cores that filled the cache at the same time. Four free cores should take about 20 s.

## After an import

Every node's tree took 0.4 cores for the first three minutes of the next peak. It is begun at 65,536 transactions, and the import had only 27,000. It now also begins at 32 MiB of the record, and so hashes during the import.

Reading the books took one thread of one node 60 s. The load now reads six ranges at once, which took 30 s on the three cores that it shared with the node.

The import itself was left at about 220,000 accounts a second on seven machines. A run of over 32 KiB is made on the leader, whose executors spend 30% of their time in proving with RocksDB's filters that each account is new.

## On seven machines

One run with these changes, at 90,000 a second. It ended early, when the disks filled.

| | Before | After |
| --- | --- | --- |
| A restarted follower is healthy | Not within 150 s | 25 s after its start. Its cache was full after 53 s. The drill did not report the p99 |
| Reading the books | 85 s | About 30 s, inferred from when the load began |
| An empty replica | | **Still behind 110 s after it had the state** |

The copy of 13.6 GB took 107 s. The log then arrived at about 190,000 a second, but the replica applied only 70,000 to 120,000, with its window full.
Its cores were busy with the survey, compaction, the compiler, the index and the tree, and its flushing thread waited for a core as long as it ran.

## What waits for a backlog

The flush is the slowest stage of catching up, at about 3.5 µs a transaction on those machines, so it has to have a core to itself. There it ran for 37% of the time and waited for a core for 35%. It also shares the hot cache's 256 locks with the survey, whose threads waited for a core half of the time.

**The rule:** a node is *catching up* while it turns clients away, and its own log has over 200,000 commits that its engine lacks. The survey then rests, and the tree is dropped.

- The count is of the node's own log, and not of the leader's. If the link is the limit, the cores are free, and nothing waits. That was a wrong guess, and it [now goes by the leader's](an-empty-replica.md#what-the-cache-waits-for).
- A node that serves puts nothing off. Otherwise a long overload would stop its receipts.
- The tree's work is saved, and not only put off. It goes on from the stretches that a majority has signed meanwhile.
- A lower priority for the survey was not tried, as it would hold those locks for longer.

One node with 20 million accounts and no index replayed 4.7 million transactions from its own log, on four cores. Its survey was made to begin with the replay, as it does after a copy.
Other work shared those cores, and the machine's load moved between 70 and 160. So trust the processor times, and hardly the others. Each cell has two runs.

| What waits | Processor time until all is applied, s | Of that: survey; tree; index | Time until all is applied, s | Until the index is also built and merged, s |
| --- | --- | --- | --- | --- |
| Nothing | 108, 101 | 14; 4; 15 | 29.6, 22.9 | 40, 36 |
| The tree | 106, 105 | 18; 0; 19 | 21.0, 23.5 | 26, 37 |
| The survey | 86, 96 | 1 to 5; 4; 15 | 18.9, 21.9 | 31, 38 |
| **Both** | 82, 88 | 1 to 4; 0; 15 | 20.2, 23.1 | 33, 41 |
| Both, and the index's rebuild | 67, 71 | 1; 0; 6 | 23.3, 17.9 | 50, 41 |

The tree's own 4 s are saved, but do not show in the total, since the survey and the index varied by as much. The survey's 14 s or more move to after the backlog.
We had guessed that the index should wait too. That frees the most, but the replica's statements then come no sooner, and mostly later. Its threads already yield, and hold no lock that the flush needs. So it does not wait. The commit "Put the index's rebuild off while a node catches up" has that design.

Of the flush's 2.5 µs here, a quarter is the caches, a fifth the history and a sixth the tables. The drain takes 2.1 µs and the core 1.4. So free cores would apply about 400,000 a second on this machine, and these runs reached 160,000 to 265,000.

## A distant bucket

In a second run on seven machines the archive fell 69 s behind at the peak. Its writer was 20 ms from the bucket, and was also uploading a copy of the state.
A round of four chunks, or 135,000 transactions, took 3 to 6 s, while half of the bucket's cores were idle. A round cuts its chunks, stores each and then its twin, and reads both back, one stage after another.

Rounds of eight chunks were tried and taken back unmeasured. They could at most double the 35,000 a second, and a node of 0.4.0 that has just joined checks only the last four chunks before its own log.
**So such a writer fell behind at the peak,** also with no copy under way. The cure is [to store the next chunks while the last are read back](distant-buckets.md).

## What a transaction costs at this size

These are shares of a profile at 25,000 a second, where the executors took 17 µs and compaction 3.

| Cause | Share of the executors |
| --- | --- |
| Two waits for memory in the hot cache, for counters that the leader's slots lack | 13% |
| Reading an account's record from the files, for the 2% of writes that change one | 12% |

Compaction of the counters took 0.4 µs for a row. Nothing was changed for these.
