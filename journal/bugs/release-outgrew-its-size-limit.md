# The release archive outgrew its limit of 80 MB

Kind: test. State: fixed.

**Found by** CI at 8e6de00, where it was the only failure, and a local run of e81c006.

**How it showed.** `ArchiveIT.itStaysSmallEnoughToPassAround` measured 80,021,546 bytes. It had passed at 910d363.

**Cause.** The archive had long been just under the limit, and each fix added some code and text. No library was added.
The test is right, and it fails every time. It runs late in the build, and no quick check looked at the size.

**Fix.** `trimmed-libraries.jar` holds 18,000 classes, and deflated each by itself, which left nothing for the archive's gzip to gain.
It is now stored uncompressed, so gzip packs the classes together. The archive has 72.9 MB, and the limit is unchanged.

**Test.** The same one.

**Cost.** An install takes 54 MB more on disk.

**Not taken.** Leaving out more classes. Armeria's post-quantum ones would have gained 0.4 MB, and [such a guess](../module-layout.md#the-size-of-the-release) has once kept every node from starting.
