# Under `java -jar`, an embedded store kept an index whose code had changed

Kind: wrong answer. State: fixed.

**Found by** a model testing the core at 0b9e599.

**How it showed.** The program's manifest named the jar that held an index's extractor. That jar was replaced, and a look-up then gave none of two rows.

**Cause.** Opening rebuilds the indexes if a jar has changed, but looked only at `java.class.path`. That lacks what a manifest's `Class-Path` adds.

**Fix.** Those entries are followed too. If one is a folder or more than a plain path, or cannot be read, the code counts as new at each opening.

**Test.** `ClassPathTest`, seen to fail when manifests are not followed. The tester's program now finds both rows.

**Cost.** Such a program's indexes are rebuilt once. A class path with a file that is no jar now rebuilds them at each opening, as one with a folder did.

**Rejected.** Counting any program with such a manifest as new each time. Most programs that Maven packs have one, and would rebuild their indexes at every start.

**Failed try.** Resolving the entries as URIs broke `ArchitectureTest`, which keeps `java.net` out of what users embed.
