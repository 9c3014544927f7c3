# `archive sync` said that a deleted archive held everything

Kind: wrong answer. State: fixed.

**Found by** a model testing the operator's tools at 9bd4e92.

**How it showed.** With the archive's folder removed and nothing written since, `archive sync` printed "The archive holds everything" and exited 0,
while `status` said that the folder was not there. An operator syncs just before wiping machines.

**Cause.** `LiveArchive.whenArchived` compared the ID with the archiver's remembered progress, which a failing step leaves as it was.

**Fix.** The answer also needs a step of the archiver that ended well after the question came. The question wakes the archiver, so that takes one listing.

**Test.** `LostArchiveIT`, which got "holds everything through 1.45" before the fix.

**Cost.** A sync takes one round trip to the archive at least.

**A wrong turn.** Requiring a step that *began* after the question is stricter. But a question lasts 2 s and is then asked anew, so
behind a bucket whose steps take longer, no sync would ever have ended.
