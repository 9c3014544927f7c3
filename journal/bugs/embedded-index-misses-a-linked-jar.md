# An embedded store kept a changed index if a manifest named its jar through a link or after a tab

Kind: wrong answer. State: fixed.

**Found by** a model testing [the fix for manifests](embedded-index-misses-a-manifests-jar.md).

**How it showed.** Under `java -jar`, the jar with an index's extractor was replaced, and a look-up gave none of two rows. Either a tab parted the entries of `Class-Path`, or an entry was a symbolic link to a jar whose own manifest named that one.

**Cause.** The store looked for the jars elsewhere than the JDK's loader does, and passed over those that it did not find. It split only at spaces, and resolved beside a link's target. The loader does that only for `java.class.path`.

**Fix.** It splits and resolves as the loader's source does. That showed two more differences: `..` undoes the name before it without a look at the disk, and `#` begins a fragment. An entry with `#` or `?` now counts as new code at each opening, like other URLs.

**Test.** `ClassPathTest`, four cases, each seen to fail without the fix. The tester's five layouts pass.

**Cost.** Programs with such layouts may rebuild their indexes once.

**Rejected.** Splitting at any Unicode white space, which the loader takes as part of a name.
