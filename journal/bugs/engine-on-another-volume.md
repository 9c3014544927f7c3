# A node with `engine/` on another volume ran, but could never take a peer's state

Kind: crash. State: fixed.

**Found by** a model that followed a tester's lead, by reading. It was not run on real nodes.

**How it would show.** A fetched checkpoint is renamed from `transfer/` into `engine/`, which fails between volumes. So the node would work until it first needed a repair or fell behind.

**Fix.** The start refuses such a folder, and says what to do. Copying between the volumes was weighed, but every rule about a full disk takes them for one.

**Test.** `DataFolderTest.anEngineOnAnotherVolumeIsRefused`, seen to fail without the check.

**Cost.** An operator who has done this must move the folder before the upgrade. The manual never offered it.
