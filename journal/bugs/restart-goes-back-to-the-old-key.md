# A restart took a node back to the key from before a rotation

Kind: security. State: partly fixed.

## Who found it

An independent tester (a model), on real nodes.

## How it showed

A machine was lost, and the keys were rotated while the archive was down. Both survivors showed the new key. A payment committed, the survivors restarted in turn, and the archive returned. That payment was archived under the lost machine's key.

## The cause

A node that starts goes on with the key of the archive's newest head, since the others may lack the newest in its file. It kept no note that it had already moved on. The lost machine's silence then held up the new key for 30 s, in which the backlog was written.

## The fix

Once a node finds that its peers have the newest key, it notes that key's ID in `archive/writing-key`. After a start it takes the later of that key and the head's. A node that starts with the new key already in its file asks and notes too. The cost is one small synced file for each rotation.

Always starting with the newest key would be simpler, but a node whose file was copied first would then write what no other can read.

A node that has not yet found that its peers have the key still gives a silent one 30 s after its start, and uses the head's key meanwhile. So does one whose note is lost. A full disk does not delay the new key, and the note is tried again every 2 s.

## The test

`ArchiveKeyTest.butNeverWithOneThatItHasLeft`.

A second tester (a model) saw the old key return once after an upgrade from 0.3.0, which leaves no note. `ArchiveKeyTest.norIfItHasNoNoteOfThat` is expected to fail. No fix for that has been tried.
