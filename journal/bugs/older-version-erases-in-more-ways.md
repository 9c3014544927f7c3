# An older version still erased newer fields in ten ways

Kind: loss. State: fixed.

**Found by** two independent testers (models), on real nodes, in [the first fix](older-version-erases-newer-fields.md).

**How it showed.** Version 2 stored 5000 in a new field. Version 1 was activated, its call was Committed, and the value was gone.

| The older version | Cause | Fix |
| --- | --- | --- |
| Had the part as an inner class | `WholeObject` left those out, since Jackson passes the owner only to its own deserializer | `WholeObject` builds that link itself |
| Decoded the row on another thread | The notes were the thread's | The `Bytes` that a run gets, and their slices, point to its notes |
| Had a getter of the field's name | Whatever a getter writes passed for the getter's own | A value that differs from the getter's counts as skipped |
| Took the field with `@JsonAnySetter`, and did not write it back | Such a type was not checked | It is |
| First read only the row's head | Two reads' skipped names were intersected, and `card` is not `blocked` | A field is unknown if each read skipped it or a field around it |
| Added an element of another type that has that name | Paths were counted | Values are compared |
| Had a bracket or over 32 bytes before the JSON | The first bracket was taken for the start | Each bracket is tried |
| Moved the row changed, wrapped or in part | The moved bytes had to be the same | Objects are compared by their fields' names |

**The one rule.** A field is known if the type takes it by name, declares it, or writes it back the same. Any other must keep its value. It may get another only if the new row, read with the same type, has that field skipped again: then another type wrote it.

**The getter was the hard case.** A row with `limit: 5000` and a getter that gives 10 may come from a later version that stores the field, or from an earlier rule of the getter, or from a getter that looks at the clock. The bytes are the same.

| Option | Why not |
| --- | --- |
| Always refuse | Built first. A changed rule or an `isExpired()` then stops sound calls on a cluster that has never gone back, which is far more common than the loss |
| Trust the rows that the active version has written | Such a getter would work until the next deployment, and fail then |
| Ask the other versions' classes which fields they take | It loads old jars in the middle of a call, and a class may be renamed |

So an activation notes that it goes back, if a later jar of the application is stored. Only then is a getter distrusted. To keep that order, a jar that is deployed again keeps its row. An embedded store has no such order, and always distrusts. Elements and joined words may change their order, as a set's do.

For the threads, an inheritable thread-local would miss pools. A list of all reads outside runs would fail a sound run for what a feed decodes at that moment.

**Test.** `ErasedFieldsTest` and `GoingBackTest`.

**Cost.** `Bytes` has one more field, which fits its padding on a node. A call's scan makes each row twice. In an embedded store, a getter whose value changes for the same row must be declared.

**What is left.** Old code in a rebuilt jar is a new version that replaces a field with a getter on purpose. Going back under release 0.5.0 left no note. A row that is turned into text and back before another thread decodes it has lost its tie to the run.
