# Procedures that rewrite values, and other people's traffic

**Decided:** a rewritten value crosses to the leader once. Spare executors start only while runs really sleep, and executors spin before they sleep on the proposer's lock.
**Still holds:** yes. Neither `bench kv` at 40,000 a second nor `--vary` at 90,000 is held on the machines used here.
**Superseded by:** nothing.

All figures are of single runs on seven 8-core virtual machines at an MTU of 8,500, with 300,000 to 500,000 accounts, so that
keys are hotter than at the reference size. The machines were slow: a follower took about 60 µs for an ordinary write. Some runs also had
other work on the nodes, a rehearsal that never ended and the training of start caches, so the rates are lower bounds.

## The roofline of `bench kv`

A call reads and rewrites two values of 1.3 KB. At 40,000 a second:

| Resource | For one call | Needed | Seen |
| --- | --- | --- | --- |
| Into the leader | Was 8 KB: arguments, old values, new values. Now 2.8 KB | 110 MB/s | No longer the limit |
| Log, to each replica | 2.7 KB | 110 MB/s before compression | Commits went from 30 ms to over 1 s at 22,000 a second. Followers then fell out of the log's cache, and the leader sent 3.3 copies |
| The leader's core thread | 25 to 35 µs, with half of the runs lost | Over one core | 63 to 77% busy at 25,000 a second |
| A replica's processor | 160 µs | 6.4 of 8 cores, and the network's | 60 to 78% busy at 25,000 a second |

With better use of long links and the changes below, 30,000 offered gave 25,000 committed, where it had given 18,400. The largest
thread on a replica is then the drain's, which reads each old value for the history, and next come RocksDB's flushes and compactions.

A patch in the log, in place of the value, was not built. These values are new throughout, so it would gain nothing here, and a follower
would need the old value from its disk before it could apply an entry.

## The changes

**Ship a value once** (`3faac19a`). The new value is a `Delta` from the call's arguments, and the old one a delta from the new, or is
left behind, so that the run is validated by version. A rewrite of 1,300 bytes takes under 1,400, where it took three times that. The search
costs an executor about a tenth of its time. Leaving out the arguments instead would cost each loser a round trip.

**Size reruns by time** (`2b2566b9`). Each loser had a thread of its own, and waking one costs the core thread more than the call. Under a backlog a
rerun took 256 calls and ran about fifteen in its turn, and seating the rest again was 30% of that thread's time. Its gain was not measured alone.

**Spare executors** (`a88c06cd`). A run of over 80 µs was taken to be waiting for the disk, and got a stand-in. On a busy follower that was mostly a
run that computed or had lost its processor, or one that waited for the lock. Up to twenty niced threads then lost their processors with writes in hand.
Now the kernel says, for one run in eight, whether it slept (`BlockingGauge`). Unless such runs take half of the time, a stand-in comes after 2 ms.

**Spin on the lock** (`734c7a68`). The four executors were asleep on the proposer's lock for half of their time, though it was held for a sixth. A
thread that sleeps on a busy machine waits milliseconds for a processor.

Each row is a pair of runs in turn, of `market-close --vary --seed 7001 --rate 60000`, in which a quarter of the writes are rewrites:

| Change | Excess p99 before and after, ms | Also |
| --- | --- | --- |
| Stand-ins after 1 ms, in place of 80 µs | 2,300 and 141 | The leader differed. The rule that landed gave 1,137 in a later run |
| Spinning for 100 µs | 4,522 and 1,218 | Time asleep on the lock fell from 190% to 90% of a core |

Near saturation such figures swing widely. The times on the lock, and the count of spare runs (from 700 a second to 100), are the better evidence.

## `market-close --vary`

Three seeds were run, not ten, and none has an excess p99 under 60 ms at 90,000 a second.

| Seed, application | Shape | Excess p99 at 40,000 a second, ms | Committed at the peak |
| --- | --- | --- | --- |
| 7001, ledger | 61% from the east, 26% rewrites of up to 2.5 KB | About 60, in the east | Fell behind within seconds |
| 7002, example | 62% from the east, skew 1.06, reads of up to 17 keys | 218 | 66,000 |
| 7003, ledger | 68% from the east, 22% rewrites, 27 reads for 100 writes | 99 | 86,000 |

These ran before the spinning lock, and 7001 before the rule for spares. The writes wait in the queues of the two eastern followers, whose processors are 80 to 89% busy while the other nodes have room. No
one part stands out. On the example, the client port has 17% of a follower's time, the collector 17%, executors 16% and readers 8%.
The leader was not the limit: a loser had its ID after 2 to 4 ms at the median. The next step is to spread a region's writes over more nodes.
