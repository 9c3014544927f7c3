# Start caches that were made just after an install were thrown away

Kind: another promise. State: fixed.

**Found by** a model that looked into failures of `ProceduresIT`, and saw that the check's shared caches were gone.

**How it showed.** Minutes into a check, a command took the caches for stale, deleted them and began a new training. All later nodes and commands started without a cache. Nodes that were running lost the link through which their class path led.

**Cause.** The caches' folder is named by a checksum of `ls -l` on `lib`, whose first line counts the blocks. That count rose from 144,072 to 144,076 when ext4 wrote the new jars back.

**Fix.** The checksum lists the files themselves, which gives no count of blocks.

**Test.** `StartCachesTest.theCachesFitWhileAJarOnlyTakesMoreBlocksAndNotOnceItHasChanged`, which was seen to fail without the fix.

**Cost.** None.

**Wrong guess.** The first time, it was put down to the checkout's launcher, by reading alone. Timings of the check from before the fix may be without the caches.
