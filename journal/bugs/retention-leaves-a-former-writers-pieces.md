# The retention leaves the state that a former writer copied

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes.

## How it showed

Five retentions after the archive's writer was removed, all pieces of its copies of the state were still there, and no copy named them.

## The cause

A node deleted only its own pieces, and only when it published a copy, so that no piece could vanish from under a copy that another node was making.

## Why it stayed open for a release

Three fixes were considered, and each could delete a piece that a copy is about to name.

- **Delete what no copy names.** A node uploads for hours before its list appears.
- **Delete what is old.** A new copy reuses its node's old pieces without writing them again.
- **Delete the pieces of a name that is no member.** A removed node that is cut off may still be uploading, and a writer that lags may not know of a new member.

It seemed that a safe fix needed a new claim in the archive, which the uploader and the deleter would both honour.

## The fix

That claim existed already. Every node notes the newest copy under `seen/`, and does so before it uploads.

- Each node deletes its own unnamed pieces when it sees another's new copy and is making none itself. It does not do so at its start, so an interrupted upload still goes on.
- The writer deletes the unnamed pieces of a node that has noted no copy since the oldest one that is kept. Such a node has been away for a whole retention. This needs no list of members, so a writer that lags cannot be wrong about one.

A node that returns between the writer's look and its deleting may lose pieces. That spoils only its next copy, which the writer's check replaces, and which restores and the retention pass over.

## The tests

`ArchiveRetentionTest.theStateThatARemovedMemberCopiedIsDeleted` and `theStateThatAMemberCopiedIsDeletedThoughItWritesNoMore` failed before. `theWriterLeavesThePiecesThatAnotherLiveMemberIsUploading` guards the other side.
