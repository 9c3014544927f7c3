# A merge turned a damaged byte into a wrong balance

Kind: wrong answer. State: fixed.

## Who found it

An independent reviewer (a model) suspected it from reading release 0.5.0. A test of the engine then showed it at the first try. It was not tried on a real node.

## How it showed

One bit of a counter was flipped in a flush's table, after the flush had read it back and before RocksDB ingested it. After the next compaction the counter read 6756619884640740548, where 6756619884657517764 had been written.
No damage was reported, and the new table had sound checksums. With RocksDB's own compaction the same test reported damage.

## The cause

[The merges in Java](../own-merges.md) checked only the checksum of each whole input. RocksDB computes that at the ingestion, from whatever the disk holds by then. Only the blocks' checksums come from memory, and the merge skipped those.

## The fix

The merges are deleted. RocksDB makes every compaction, and checks each block that it reads.

## The test

`FlushTest.aCounterThatIsDamagedBeforeItsIngestionIsReportedAndNeverMerged`. It read the wrong counter while the merges were there.

## What it cost

[About 2 µs of compaction for a transaction](../own-merges.md#why-they-were-deleted) at the design size, by an earlier replay.

## Failed tries and wrong guesses

The merges had a test with a flipped bit, but it flipped the bit after the ingestion, where the whole file's checksum does catch it.
