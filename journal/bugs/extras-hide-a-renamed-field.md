# A renamed field read as zero beside extras, and in an inner class

Kind: wrong answer. State: partly fixed.

**Found by** an independent tester (a model), in [the second fix for renames](annotations-hide-a-renamed-field.md).

**How it showed.** A stored `amount` of 700 was read with a type that calls it `cents`, and gave 0. The type was an inner class, or had a `@JsonAnySetter`, which put the 700 among its extras.

**Cause.** `WholeObject` judged neither kind of type.

**Fix.** An inner class is now checked like any other, also as an argument. Beside extras, the read throws if a field that the row lacks reads as zero or false, and an extra is of that kind. The type's own rows always have such a field.
An earlier try at this was undone, since no declaration could say that the field was new. `@JsonAlias({})` now does, and 0.5.0 ignores it.

**What cannot be fixed.** A field that reads as `null`. Nulls are not stored, so `(to, cents = null, extras = {amount: 700})` writes exactly the bytes that the former type `(to, amount = 700)` wrote. A reader that refuses the one refuses what it has just stored itself. `aTypeReadsItsOwnRowWithANullAndAnExtra` shows that.

| Option | Why not |
| --- | --- |
| Write the nulls of such a type | Its rows of earlier releases lack them, and would become unreadable |
| Go by the order, as Jackson writes extras last | It misses a last field, and refuses rows that a client wrote in another order |
| Compare the classes of two jars at a deployment | It helps no embedded store and no renamed class, and a table does not say which classes are its rows. Not built |

**Test.** `StoredRowTest.aRenamedFieldIsAnError` and `anInnerClassIsCheckedLikeAnyOther`. `aRenameInATypeThatTakesAnyFieldIsAnError` is expected to fail.

**Cost.** A number that is added to a type with numeric extras needs its declaration. A row with extras is written once more for the comparison.
