# A node whose `members` file was gone, and whose configuration listed only itself, committed alone

Kind: loss. State: fixed.

**Found by** a model trying earlier leads at a67a63e.

**Cause.** A missing `members` was written anew from the configuration.

**Fix.** Version 0.2.0 had mended it for every folder whose log lists the members, as the configuration then decides nothing. By reading,
it was still open until a log has that list: in a folder of 0.1.0, after a restore, and on a founder that was confirmed and has no entry yet.
The list is now recorded at each start until the folder has an entry or has been confirmed. From then on a confirmed folder without the
file is refused, and the message says to copy it from another node. One that was never confirmed counts as lost, and so cannot go on alone.

**Test.** `DataFolderTest.aMembersFileThatIsGoneIsNotWrittenAnewFromTheConfiguration`, which fails without the check.

**Cost.** One small file written at a first start.
