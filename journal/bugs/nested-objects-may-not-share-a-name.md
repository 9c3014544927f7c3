# Valid JSON was refused if two untyped objects in one map had a field of the same name

Kind: promise. State: fixed.

**Found by** a model that was fixing statements, when a test of its own read an answer as a raw `Map`.

**How it showed.** `{"1": {"x": 1}, "2": {"x": 2}}`, read as a raw `Map` or a `Map<Long, Object>`, failed with "the key 'x' repeats an earlier one". A procedure's arguments are read in the same way.

**Cause.** The check that `1` and `01` are not one key was also put on keys of the type `Object`. Jackson reads the names of untyped objects with that one, so they all counted as keys of the outer map.

**Fix.** Keys that stay text are left to the parser, which refuses a repeated name.

**Test.** `JsonTest.nestedObjectsMayShareANameButNoneRepeatsOne`, seen to fail without the fix.

**Cost.** None.
