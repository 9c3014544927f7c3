# A getter made sound rows unreadable

Kind: refusal of a sound call. State: partly fixed.

**Found by** an independent tester (a model), on a real node, in [the second fix for renames](annotations-hide-a-renamed-field.md). Release 0.5.0 read these rows.

**How it showed.** No field was renamed, but `Json.readStored` suspected so, in five types that have a getter and a row with a missing field.

**Cause and fix.** One getter needed its `@JsonBackReference`, which Jackson sets only later. It threw, and so was not seen as a getter. `ForeignFields` now asks the type for its getters' names then. Another joined a set, in another order than it had stored. The order of words and elements no longer counts.

**What stays.** In the other three, the getter shows the missing field, and no longer gives what it stored: a default has changed, or a new field has become a factor. That is exactly how a getter looks that stays behind after a rename, and reads a stored 700 as 0. The refusal is the smaller harm. The manual names the declaration that ends it.

**Test.** `ErasedFieldsTest.anObjectWhoseGetterNeedsItsOwnerMayBeReadAndRemoved` and `aGetterMayGiveItsElementsInAnotherOrder`. `StoredRowTest.aGetterMayShowAFieldThatWasAdded` is expected to fail.
