# Objects that were copied into another archive stayed unreadable until a restart

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at eca52f2.

**How it showed.** A cluster was restored beside a new archive, and the old one's objects were copied in. A retired row was still `TOO_OLD` 75 s later.

**Cause.** A node listed the archive's incarnations once.

**Fix.** A read that finds nothing lists them again, and tries once more if they have changed.

**Test.** `ArchiveTest.anEarlierIncarnationThatIsCopiedInIsReadAtOnce`, which failed before.

**Cost.** A few listings for each read in a hole.
