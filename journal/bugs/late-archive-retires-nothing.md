# A cluster whose archive lacks the start of its log never retires a payment

Kind: promise. State: open.

**Found by** a model testing the operator's tools at 9bd4e92, as a worse bug: a cluster restored from a backup of 0.1.0 retired its rows, and `ledger statement`, `export` and
`audit --reread` then failed for good, as they read the feed from 0.0 and no log has that.

**Now.** [Retirement needs the archive's log without a hole](retired-what-the-archive-lacked.md), so nothing is lost and those commands work. But the same rule stops all retirement on
a cluster that got its archive after trimming its log, or that began from a backup, unless the archive has a `retention`. Its disks grow as those of 0.1.0 did.

**What a fix needs.** A lower bound beside `retiredThrough`, below which rows stay. The horizon, the engine's expiry of whole files, the check of each read, the audit and three readers of the feed all take the retired rows for a prefix.
It was not tried.

**Test.** `LostArchiveIT.aRecordThatTheNewArchiveHasLeavesTheNodes`, expected to fail.
