# A node that often restarts never deletes its retired files

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A follower restarted every 30 s, under a history of 45 s. It kept 78 files of the record while the others had about 45.

## The cause

`Expiry` keeps the horizons that history has yet to pass only in memory. A start queues just the newest.

## The fix

A start also reads the horizon of its oldest version, and acts on that. The horizons in between wait for the next start or for the newest one, so a file stays for at most twice the history. It costs one read of the past at each start.

## The test

`RecordFilesTest.aRetiredFileGoesThoughTheNodeOftenRestarts`, which failed before.
