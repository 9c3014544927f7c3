# A node kept every version of an application that it had loaded

Kind: crash. State: fixed.

**Found by** a model, by reading the code.

**How it showed.** After 260 deployments a running node held 260 versions with their classes, and a restarted one 256 with none loaded.

**Cause.** The bound was applied only at a start, and nothing ever unloaded a version.

**Fix.** The oldest version that is neither listed, in use nor in the state makes room for a new one. The code of all such versions is dropped whenever the stored jars change, and is loaded again if somebody asks for it.

**Test.** `JarLibraryTest.aRunningNodeHoldsNoMoreVersionsThanARestartedOne`.

**Cost.** Going back to a very old version runs its constructor again. The jars' files stay on the disk.
