# A damaged small file counted as a missing one, and its protection ended in silence

Kind: wrong answer. State: fixed.

## Who found it

A model that reviewed release 0.2.0.

## How it showed

It was found by reading. With one flipped bit, a node without its state would let a revoked bank in, and a restarted node would forget that it owed a notice of a rollback.
An audit would lose its pin, and a roll call would not wait for a machine that had called. Each harm needs a second fault.

## The cause

The shared reader returned nothing both for a file that was missing and for one that failed its checksum.

## The fix

`MetaFile` answers absent, damaged or present, and the old reader is gone. Each owner holds back what its file guards until it has rebuilt the file.
[The start decision](../start-decision.md#small-files) has the choices.

## The test

`MetaFileTest`, `KeptCallersTest`, `KeptPinsTest`, `PendingFileTest` and `LogbookTest` damage each file. `DamagedStateIT` shortens `revoked` on a real node.
