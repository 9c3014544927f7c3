# A move did not replace a damaged object, and called a partial copy a success

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** A chunk of retired payments had a flipped bit, and a mirror had it sound. `archive move --from` the mirror said that 0 objects were copied.

**Cause.** The move compared names.

**Fix.** Its first pass reads each object in the new place, and copies it unless it is whole. The second pass, during which the nodes archive nothing, still goes by names.
An object that is listed but not found counts as damaged, and a move that left anything out exits with 7.

**Test.** `ArchiveMoveTest.aDamagedObjectOfTheNewPlaceIsReplaced`.

**Cost.** A move that is run again reads all that it had copied.
