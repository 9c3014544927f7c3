# A node that often restarts never deletes its retired files

Kind: promise. State: open.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A follower restarted every 30 s, under a history of 45 s. It kept 78 files of the record while the others had about 45.

## The cause

`Expiry` keeps the horizons that history has yet to pass only in memory. A start queues just the newest.

## The fix

None has been tried yet. A start should queue the horizons that its history still has.

## The test

`RecordFilesTest.aRetiredFileGoesThoughTheNodeOftenRestarts`, which is expected to fail.
