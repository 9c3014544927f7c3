# Valid JSON was refused if two `Map.Entry` values in one map had the same key

Kind: promise. State: fixed.

**Found by** a model testing [the fix for untyped objects](nested-objects-may-not-share-a-name.md).

**How it showed.** `{"1": {"7": 1}, "2": {"7": 2}}`, as a `Map<Long, Map.Entry<Long, Long>>`, failed with "the key '7' repeats an earlier one". 0.1.0 took it.

**Cause.** The check that `1` and `01` are not one key counted an entry's key among those of the map around it.

**Fix.** An entry has its own set of keys, as a map has.

**Test.** `JsonTest.entriesThatAreValuesOfAMapMayShareAKey`, seen to fail without the fix.

**Cost.** None.
