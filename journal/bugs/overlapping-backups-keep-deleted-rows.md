# Deleted rows kept their disk while backups overlapped

Kind: space that never came back. State: fixed.

## Who found it

A model, while it fixed [the same bug for files of values](dead-values-keep-their-disk.md).

## How it showed

In a test of the engine, two thirds of a table were deleted while some view was always open. None of the space came back.

## The cause

The compactions that drop dead rows waited while any reader held an earlier flush's snapshot.

## The fix

A pass notes RocksDB's last write when it falls due, and waits only for readers from before that. Ranges that are crowded with deletes wait likewise for the readers of their last turn.

## The test

`UpkeepTest.deletedRowsGiveTheirDiskBackThoughSomeViewIsAlwaysOpen`. The crowded ranges have no test with overlapping readers.

## What it cost

A long backup may see one compaction of a crowded range that drops nothing.
