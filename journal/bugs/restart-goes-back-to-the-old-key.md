# A restart took a node back to the key from before a rotation

Kind: security. State: fixed.

## Who found it

An independent tester (a model), on real nodes.

## How it showed

A machine was lost, and the keys were rotated while the archive was down. Both survivors showed the new key. A payment committed, the survivors restarted in turn, and the archive returned. That payment was archived under the lost machine's key.

## The cause

A node that starts goes on with the key of the archive's newest head, since the others may lack the newest in its file. It kept no note that it had already moved on. The lost machine's silence then held up the new key for 30 s, in which the backlog was written.

## The fix

Once a node finds that its peers have the newest key, it notes that key's ID in `archive/writing-key`. After a start it takes the later of that key and the head's. A node that starts with the new key already in its file asks and notes too. The cost is one small synced file for each rotation.

Always starting with the newest key would be simpler, but a node whose file was copied first would then write what no other can read.

A full disk does not delay the new key, and the note is tried again every 2 s.

## A node without the note

A second tester (a model) saw the old key return once after an upgrade from 0.3.0, which leaves no note. An emptied or added node has none either, and one that was down during the rotation has an old one. Each used the head's key for the 30 s that it gives a silent peer.

Neither key is safe to guess, so such a node now guesses none. While its file has a newer key than its note, it archives nothing until every peer has answered, one says that it lacks the key, or the 30 s end. It still looks at the archive, so no roll call waits for this. The cost is up to 30 s of delay in that node's archiving, once for each rotation and only beside a silent peer.

## The tests

`ArchiveKeyTest.aNodeThatStartsNeverGoesBackToAKeyThatItHasLeft` and `aNodeWithNoNoteOfItsKeyArchivesNothingUntilItsPeersHaveAnswered`.
