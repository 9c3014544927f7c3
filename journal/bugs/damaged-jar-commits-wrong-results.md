# One wrong bit in a node's copy of a jar committed wrong results

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes. A bit of a constant flipped in a class that the node had not used yet, and a fee of 2,500 was Committed as 2,300 on every replica. Nothing was logged.
One passing read error there gave `PROCEDURE_FAILED` until a restart. One wrong bit in `VERSION.json` kept the node from starting, or from ever having the application.

**Cause.** The hash was checked once, when the version was taken up. Java then reads each class from the disk at its first use, checks no checksum, and remembers a failure for good. The manifest had no check at all.

**Options.**
- Check each entry as it is read. That finds the damage, but the call that met it has already failed, and an application that catches the error of a resource may go on with a default.
- Copy the jar to a file in memory. The numbers under `/proc/self/fd` are used again, and the JDK caches jars by URL, so one version could get another's resource.
- Read and check every entry when the version is loaded, and keep it in memory. I chose this one. Neither of the others was built.

**Fix.** `JarInMemory` serves classes and resources. A resource's URL is spelt as before, so a library that opens the jar behind it still works, and reads the disk unchecked.
A manifest that lacks a field is passed over, and one that differs from the state is replaced from it.

**What the fix broke.** A second tester found two things within minutes. All 16 stored versions stayed loaded, so the eighth deployment of a jar of 40 MiB filled a heap of 768 MiB.
Only the versions in use and the last two now stay loaded. A node with 341 MiB that caught up on 16 deployments still ran out, so the entries left the heap. My first try at that wrapped a direct buffer in a `ByteString`, which copies it back.
That node still ran out once, on the thread that drains the window, and ran at its next start. On 0.3.0 it did not. That had [a cause of its own](catch-up-on-jars-fills-the-heap.md). And my URLs resolved an absolute path wrongly, hashed differently from the JDK's, and named the base entry of a multi-release jar.
`JarLibraryTest` and `ApplicationLoaderTest` have a case for each.

**Tests.** `ApplicationLoaderTest.noLaterDamageToAJarReachesAClassOrAResourceThatIsNotInUseYet` and `JarLibraryTest.aVersionWhoseManifestHasAWrongBitIsTakenFromTheStateAgain`, both seen to fail without the fix.

**Cost.** Each loaded version takes about its jars' size of memory outside the heap, and the time to unpack and pack them once.
