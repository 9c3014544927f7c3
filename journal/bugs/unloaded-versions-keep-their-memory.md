# Versions that were unloaded kept their memory, until a deployment stopped the node

Kind: crash. State: fixed. It came with keeping jars in memory.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** An application with a library of 24 MiB was called once after each deployment, and the 32nd deployment stopped the node. A member could do the same with 131 queries at earlier versions.

**Cause.** Jackson's mapper remembers each class that it has bound. That class keeps its loader, and the loader keeps its jars in direct memory. The earlier test only asked whether a version was loaded anew, and not whether the old one was gone.

**Fix.** `JarLibrary` clears the mapper's caches whenever it unloads a version. A call that still runs the old version can put its classes back, but only until the next unloading.

**Not taken.** Sharing the bytes of equal jars among loaders would end the member's way, but not that of deployments whose jars all differ.

**Test.** `JarLibraryTest.aVersionWhoseRecordsWereBoundGivesItsMemoryBack`, seen to fail without the fix. Both of the tester's cases hold on real nodes.

**What that missed.** A second tester showed on real nodes that a static `ThreadLocal` or executor of the application holds its loader too. Each query at an unloaded version then added a copy, and about 140 used the memory up.
The library now takes such a loader up again through a weak reference, so a member's queries add nothing. `JarLibraryTest.aVersionThatIsStillHeldIsNotLoadedASecondTime` was an expected failure before that.

**The third fix.** In 0.4.0 each deployment of such an application still kept its jars until a restart. Now the loader of an unloaded version holds them only weakly, and reads them from the disk again, with their checksums, if its code still runs or it is taken up again.
So nobody has to know when its last run ends. The test is `JarLibraryTest.aVersionThatAThreadLocalKeepsGivesItsJarsBackAndCanStillRun`. It replaces one that wanted the loader itself collected, which Java cannot do.
The version's classes and static fields still stay, and so does a jar of which it keeps a resource's URL.

**Cost.** After an unloading, Jackson examines each class again at its next use. The codecs of ordinary records are not in those caches. A version that is taken up again keeps its static fields, and a class of it whose initialiser failed stays unusable.
