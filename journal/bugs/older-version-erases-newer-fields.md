# An older version erased the fields of a newer one

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on a real node of release 0.5.0. The manual and `app activate` had warned of it.

**How it showed.** Version 2 stored `blocked = 5000`. Version 1 was activated, and rewrote the row. Back on version 2, the field was 0.

**Cause.** `Json.readStored` skips a field that the type lacks, and the later `put` knew nothing of that.

**Fix.** `StoredReads` notes what a procedure's reads skip. When the procedure ends, `ErasedFields` fails it if it has replaced such a row with a value that has the field less often. It does the same if the row was deleted and a value of its type was put elsewhere.
A field counts only if every type to which the run bound the row skipped it. What an index's extractor reads does not count. The warning is gone.

| Other option | Why not |
| --- | --- |
| Refuse the read | Extractors and queries rightly read parts of rows, and an older version could not even show a newer row |
| Carry the skipped fields into the new value | The older code may have changed what they depend on, and elements of a list cannot be matched |
| Compare the old and the new value alone | A field that is set to `null` looks erased |
| Refuse to go back | A table does not name its rows' type |

**Test.** `ErasedFieldsTest`.

**Cost.** Each run looks up one thread-local. A run that skipped a field parses the rows that it replaces once more. A field that was dropped without a declaration now fails the rewrite until it is declared.

**What is left.** A client's own transaction, a blind write, and `Json.readKnown` are not checked. [A second fix](older-version-erases-in-more-ways.md) has closed the other ways.

**Failed try.** The first form counted names at any depth, and took a getter's field for a skipped one. A second tester showed that removing a line with `getTotal()` from an order then failed, and that ten other ways still erased a field.
`RowShape` now compares paths, and finds what was read inside a larger value. A look at the row as a map no longer excuses the run. Seven of the ten are refused.
