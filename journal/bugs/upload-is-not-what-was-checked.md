# One wrong read spoilt every later copy of the state

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** One read gave one wrong bit while a node uploaded a cold file. Every later copy shared that piece, the retention deleted the log, and `sync` succeeded. Nothing could be restored.

**Cause.** The engine checked the files, and the upload then read them again. All later checks looked only at the seal, which was made over the wrong bytes.

**Fix.** The upload sums the very bytes that it sends, and drops the copy unless they match the checksum with which the file was written. It trusts no piece on the word of 0.3.0, so the first copy after the upgrade reads every file.
The files of the record and of its index had the same gap. They are summed before their check, and each piece is compared again as it is sent.

**Test.** `bytesThatAreWrongOnlyWhileTheyAreUploadedAreInNoCopy` and `aPieceOfTheRecordThatChangesAfterItsCheckIsNotHandedOut` in `RottenStateTest`.

**Cost.** Each node reads its state once more. A copy that 0.3.0 spoilt stays spoilt, and only a restore shows it.
