# The retention leaves the state that a former writer copied

Kind: promise. State: open.

## Who found it

An independent tester (a model), on real nodes.

## How it showed

Five retentions after the archive's writer was removed, all pieces of its copies of the state were still there, and no copy named them.

## The cause

A node deletes only its own pieces, and only when it publishes a copy. That is why no piece can vanish from under a copy that another node is making.

## Why it is open

No fix was tried in code. Three were considered, and each could delete a piece that a copy is about to name.

- **Delete what no copy names.** A node uploads for hours before its list appears.
- **Delete what is old.** A new copy reuses its node's old pieces without writing them again.
- **Delete the pieces of a name that is no member.** A removed node that is cut off may still be uploading, and a writer that lags may not know of a new member.

A safe fix needs a claim in the archive that the uploader and the deleter both honour, which nodes of 0.3.0 would not make during an upgrade. The pieces take space, and keep an encrypted state beyond the retention. Nothing is lost.

## The test

`ArchiveRetentionTest.theStateThatAFormerWriterCopiedIsDeletedToo`, which is expected to fail.
