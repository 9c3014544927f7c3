# Assumptions, reread

**Decided:** the code is read against each library's own documents, and a caveat that describes a loss is a fault.
**Still holds:** yes. The mends stand, and their tests remain.
**Superseded by:** [request IDs](request-ids.md), for how those expire.

The node, replica, peer, transfer, log, client, ledger and engine code was read through once more,
beside each caveat in the docs and the libraries' documentation or source. The faults below were found
by reading. The tests were written with the fixes; sizes at 400 GB are arithmetic.

## Faults, and their fixes

| Fault | Why it mattered | Fix | Test |
| --- | --- | --- | --- |
| A follower that answered but made no progress held the leader's log without bound | One full disk would fill the leader's, and then the next leader's | The log never takes more than it leaves free | `SegmentedLogTest` |
| Asking peers for their position also renewed the hold on their logs | A replica without room for a checkpoint held six logs for ever, and made a peer flush every second | The question holds nothing. The replica deletes `damaged/`, says what is missing, and waits 30 s | `TransfersTest` |
| Nothing renewed that hold while a checkpoint was verified | Reading 400 GB outlasts a one-minute hold, so the transfer would start over without end | It is renewed until the install ends | `TransfersTest` |
| The log kept 2 GiB by default | That is 90 s at 40,000 a second. A reboot cost a copy of the whole state, and a feed could pause for 40 s at the close | 32 GiB, which covers the 15 minutes of history at that rate | |
| Damage that a read found only failed that read | The key stayed unreadable on that node, and unpayable while it led | The node hands over, and replaces its state when the cluster can spare it | `DamagedReplicaIT`, `RepairTest` |
| Separated values were not verified before an install | Damage spread from replica to replica | Their files are checked front to back | `RocksEngineTest` |
| If every node set its data aside, the roll call found empty logs and began a new cluster | An empty ledger would have been served as the truth | Such a node neither stands nor votes for an empty log | `DamagedReplicaIT` |
| To a node without an application's jar, its tables were plain | They looked empty, or took raw writes | Layouts are recorded in `sys.tables`, and a node that differs withholds the table | `DifferentJarsIT` |
| Outside a UTF-8 locale, Java turned `é` in an argument into U+FFFD | `put` and `call` would store that | Such arguments are refused | `CommandsIT` |
| Direct I/O was given heap buffers | Java 25 drops its cached staging buffer, unfreed, whenever that is unaligned | The log has aligned buffers of its own | `BlockFileTest` |
| The client reported `TOO_LARGE` as a refusal even after an attempt of unknown outcome | A procedure's size can depend on state, so the first attempt may have paid | It is `UNKNOWN` | `WritesTest` |
| A current read named only the client's newest write | After a change of leader it could lack an earlier write, before the client heard that this was Invalid | The read is retried until that status is known | `ReadsTest` |
| A restarted follower served its own watermark | It could be below one that the node had shown before | It waits for the leader's | The simulator, in 9 of 3,000 seeds |
| A key's history stopped at its first page, and a page cut by size had no `next` | Older changes were missing, with no sign | Pages are followed, and a cut one is full | `ClientIT` |
| Replies inside a connection, and feeds, were not counted against their caller | 500 unread feeds held 650 MB of heap | Both count, and feeds wait | `SessionIT` |
| Nothing checked that nodes had the same member list | Two lists can have two majorities | Data folders and peers refuse another list | `DataFolderTest`, `AdmissionTest` |
| An index that was declared after its table held rows lacked those rows | Lookups missed them, with no sign | Index names are recorded, and the table is refused | `DifferentJarsIT`, `EmbeddedStoreTest` |
| `bench --cluster` would open funded accounts in any ledger | Money from nothing, in a real one | It refuses a ledger with money of its own | `BenchIT` |

Repairing at once on a bad read was the obvious fix, and a dangerous one: a client tries each node in
turn, so one bad block that all of them share would have emptied them all. Hence the turns in `Repair`.

From Java's source the last fault looked like a leak on every write. A probe of 6,000 writes grew by only
8 to 15 MB, probably because it ends once `malloc` happens to return an aligned block.

## Assumptions that held

| Assumption | Checked against |
| --- | --- |
| Without a write-ahead log, `atomic_flush` keeps all column families at one write | RocksDB's wiki, "Atomic flush" |
| A read of the persisted tier skips the write buffers, so the flushed position is never too high | RocksDB's `Get` and write path: an unlogged write sets the flag before it reaches a buffer |
| A checkpoint's flush is atomic too | RocksDB's `FlushForGetLiveFiles` |
| A fixed window turns off gRPC's tuning pings | `NettyChannelBuilder.flowControlWindow` |

These were checked in our own code only:

- Every call on an open database is inside `Database.call`, and no scan's visitor enters it again,
  which could deadlock against a close. Reads of the past check afterwards that their files were kept.
- A write stall blocks only the drain. The window then fills, writes are refused, and a leader hands over.
- gRPC's own retries are off, compressed requests are refused, and both ends bound a message.
- A node checks the cluster, role, name, revocation and expiry of a peer, and that it is the one dialled.
- The log, the vote and a checkpoint's files each have their folder synced after a rename.

## Left as it is

| What | Why |
| --- | --- |
| A node withholds a table up to 250 ms after it learns of it, and compares only layouts and index names | Different procedures or read rules are how an upgrade looks. A changed index extractor goes unnoticed |
| A lagging node with no room beside its old state needs an operator | Deleting a healthy state unasked is worse |
| Nothing reads cold data to look for damage | `tidemark compare` does, on request |
| A payment is not indexed by request ID | One more key for every payment. A resend or `ledger.payments` finds it |
| Clients do not learn of a node's revoked certificate | A replaced machine that still runs can serve its old committed reads, which name their version |

## A second reading, for 0.2.0

It covered the calls that are new since 0.1.0, and was brief.

| Fault | Known from | Fix | Test |
| --- | --- | --- | --- |
| Uploads had no digest, so a bucket with Object Lock would refuse them all | S3's `PutObject` and its users' reports; not tried on AWS | `Content-MD5` | `S3StoreTest` |
| Where `tcp_allowed_congestion_control` lacks Reno, an unprivileged node under BBR could neither listen nor dial | Linux's `tcp_cong.c`, and Netty's `AbstractBootstrap`, which closes the socket; not reproduced | The list is read first | `CongestionTest`, of the choice only |
| The commands' start cache held machine code, which Java 25 runs on any processor | Reports of `SIGILL`, such as adoptium-support 1507. A trial cache held 322 adapters, and none under ZGC, which nodes use | `-XX:-AOTAdapterCaching` | `StartCachesIT` |

| Assumption that held | Checked against |
| --- | --- |
| A listing goes on past short and empty pages, a cut download is retried, and a missing bucket is no missing object | The SDK, in `S3StoreTest` |
| The layouts of `rusage` and `sched_attr`, the call numbers on x86-64 and AArch64, and TCP's states | Linux's headers |
| Unpacking is bounded by the array that it is given, and the unpacked library is deleted once loaded | zstd-jni's Java source |
| `deleteFilesInRanges` passes over level 0, and paced deletes never cut a file that a checkpoint links to | RocksDB's source, of older versions |

Left as it is:

- Assumed roles, web identities (as on EKS) and SSO need SDK modules that are not shipped. The manual says so.
- No write is conditional. A chunk's name fixes its entries, and the receipt is checked against the reader's log.
  A bucket with versioning keeps every old receipt and all that the retention deletes, until a lifecycle rule removes them.
- A request gets one minute, so a link must carry 8 MiB in that time for each of up to twelve at once.
- An `endpoint=` is not checked until its first use.

Not reached: the source of Armeria, gRPC and HTTP/2's limits (only our settings were read), RocksDB's
ingestion and snapshots (only our calls), zstd's C code, Netty's copy of `tcp_info`, and the SDK's HTTP client.
