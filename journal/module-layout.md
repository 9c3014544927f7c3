# The product without its testing tools

**Decided:** the command is compiled without the lab, which adds its verbs as services. Tools and tests on real nodes live under `testing/`.
**Still holds:** yes.
**Superseded by:** nothing.

`tidemark start` called a class of the lab, and `init`, `cert` and every client command read the lab's
`ClusterFile`. So nothing could be run or operated without the benchmarks, PostgreSQL's driver and a plotting library.

| Option | Outcome |
| --- | --- |
| The lab depends on the command, and a new module packs both | The release would have moved from `cli/target`, which the manual names, and users' tests would have got the command's logging library |
| A small `admin` module below both, with the lab as a run-time dependency of the command | Chosen. The compiler keeps the command away from the lab, and `Verb` is the only thing that they share |

The example that users copy imports `io.tidemark.lab.cluster.ClusterFile`. The product's class is therefore
`Inventory`, and the lab's extends it. For the same reason `verify/` stays where `python3 -m verify` finds it.

The engine and the replica are packages that `ArchitectureTest` keeps apart, not modules. `tidemark-store`
is a published name, and must go on bringing the embedded store with its engine.

## The size of the release

| Step | MB |
| --- | --- |
| Only Linux's native libraries of RocksDB and Netty, and no Byte Buddy | 68 |
| Byte Buddy back, less its second copy of each class; the S3 SDK and Tink added | 83 |
| Armeria less its web pages and post-quantum tables | 79 |
| The trimmed libraries [stored, for gzip to pack](bugs/release-outgrew-its-size-limit.md) | 73 |

Leaving out Byte Buddy was a wrong guess. No source imports it and nodes serve only protobuf, but Armeria
builds a JSON marshaller regardless, so no node could start. The tests that run from a class path did not notice.

## A module for what decides an answer

`server` had come to hold both the rules and the threads that run them, and `consensus`, `store.txn` and `server.replica` had 45 to 48 files each. Within one node, 24 class names stood for two or three classes.
Commit 0c7237e3 made `replica` a module of its own, split those packages by concept, and renamed about 60 classes. Pages of this journal that are older than that commit keep the old names:

| Was | Is |
| --- | --- |
| `Standing`, `Reception` | `ReplicaStatus`, `LocalReplicaService` |
| `Backlog`, `Offers`, `Receipts` | `WriteQueue`, `InflightProposals`, `ProposalDeduplicator` |
| `Draft`, `Footprint`, `Shipment`, `Shipping` | `TransactionContext`, `ReadWriteSet`, `RunCodec`, `WriteCodec` |
| `Line`, `Claim`, `Forecast` | `WaitQueue`, `LockRequest`, `PredictedWrites` |
| `Rehearsal`, `Suspects`, `Packing` | `JitWarmUp`, `CallQuarantine`, `Compression` |
| `Borrowing`, `Detour` | `PeerRepair`, `FallbackRoute` |
| `Mosaic`, `Piecing`, `Remains` | `RangeRepair`, `RangeRepairDriver`, `DamagedState` |
| `Mishap`, `Salvage`, `Room` | `FailureKind`, `StartupRecovery`, `DiskSpaceGuard` |
| `Visit`, `Gate`, `Doorman` | `CallContext`, `CallInterceptor`, `PeerAuthenticator` |

Witness, logbook, boot and roll call keep their names, because operators meet them in the manual and in messages. So do the five classes of `store.txn` that the embedded store's Javadoc shows.

**Method.** A script on the compiler's own name resolution made the change, since a search for text cannot tell three classes called `Access` apart. Seeds 1 to 300 had the same fingerprints before and after.
They could not show what names a class or method in a string: three tests failed for that reason, and `ArchitectureTest` refused the lock that had moved with the proposer.

**Cost.** 576 members that were visible only in their package became public. The roles of consensus could not be spread over `election`, `replication` and `rejoin`, as a sealed interface must share a package with its classes.
