# Annotations and getters hid a renamed field, and a misspelt argument

Kind: wrong answer. State: fixed.

**Found by** two independent testers (models), on real nodes of release 0.5.0, in the [first fix for renames](renamed-field-reads-as-zero.md).

**How it showed.** A stored payment of 700 was settled as 0 after a rename, if the record had `ignoreUnknown`, an unwrapped part or a getter of the old name. Arguments with an unwrapped part took `max_fees` for nothing, and the call was Committed without its limit.

**Cause.** The check learnt of an undeclared field from Jackson's handler for unknown fields. Jackson does not call that under several annotations, and the check itself excused every name that had a getter.

**Fix.** `WholeObject` compares the names in the object with those that the type's constructor and setters take. Unwrapped parts add theirs to the enclosing object's tally. Only a name in `@JsonIgnoreProperties` declares a drop.
Any other field is excused only if the value that was read writes it back the same. That tells `getTotal()` from a forgotten `getAmount()`, which gives 0 for a stored 700. It also covers a visible type name, which the first fix wrongly refused beside a `null`.

| Other option | Why not |
| --- | --- |
| Count no getter's name | A record with a getter and a `null` could not read its own rows |
| Count `@JsonIgnore` as a drop | It is what people put on the getter that stays behind |
| Compare the row with what is written back, and ask the type nothing | A missing `null` is not written, and an alias is written under another name |

**Test.** `StoredRowTest`.

**Cost.** Plain records keep the fast path. A row with a getter's field and a missing field is written once more for the comparison.
A type that is stored as an array no longer reads a longer one.

**What that broke.** A third tester showed that sound rows could no longer be read, if a field was `null` and a getter gave another value than it had stored. It may join a set, or its rule may have changed.
`ForeignFields` now tries it out: it binds the object again with the getter's stored value in the missing field. Only a getter that then gives that value, or stops giving zero, shows a rename.
Suspecting a missing number beside `@JsonAnySetter` was undone. It failed every row with extras after a field was added, and no declaration could mend that. The same tester found that `tx.call` bound its arguments less strictly than a call from outside.

**Failed try.** The first form of this fix left out `@JsonMerge`, which enters a deserializer by another method. A comparison of 27 annotated shapes with release 0.5.0 showed it.

**What is left.** Two fields that swap names look the same as a sound change. Inner classes and `@JsonAnySetter` have [a page of their own](extras-hide-a-renamed-field.md).
