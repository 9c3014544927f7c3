# A cluster whose archive lacked the start of its log never retired a payment

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 9bd4e92, as a worse bug: a cluster restored from a backup of 0.1.0 retired its rows, and `ledger statement`, `export` and
`audit --reread` then failed for good, as they read the feed from 0.0 and no log has that.

**How it showed.** Once [retirement needed the archive's log without a hole](retired-what-the-archive-lacked.md), it stopped for good on a cluster that got its archive
after trimming its log, or that began from a backup. Its disks grew as those of 0.1.0 did.

**Cause.** Retired rows could be read only from the archive's log, and nothing could give that the part which no node had.

**Fix.** The nodes still have the rows. When those in a hole are due to retire, the leader stores them under `appends/`, as chunks of a log with nothing else in it, and
reads them back. Gets, scans, statements, exports, audits and `archive check` fall back on those. A feed does so only if it says `appends_only`, since any other
would take such a transaction for all that happened. No restore reads them.

In a larger cluster that at first [lost payments](leader-alone-vouches-for-a-hole.md), and was switched off until the archive had an identity.

**What else was weighed.** Leaving the rows of a hole on the nodes. The horizon, the engine's expiry of files, digests and every reader take the retired rows for a prefix, and those rows would stay for ever.

**Test.** `LostArchiveIT.aRecordWhoseLogTheNewArchiveLacksLeavesTheNodesAndIsStillRead`, whose forerunner was expected to fail and did, and `UnbrokenLogTest`. The checks
that such rows stay on the nodes became checks that they can still be read, and that they stay if they cannot be stored.

**Cost.** A new kind of object, a field of `FeedRequest` and `TidemarkClient.appends`. The state is in key order, so each 16 MiB reads all the segments that it touches: by
estimate six times as much, and fifty times after the restore of a backup. It was not run on a large hole.
