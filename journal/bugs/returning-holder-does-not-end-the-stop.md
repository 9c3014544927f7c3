# The manual said that the holder of a missing commit ends the stop, which it no longer always does

Kind: wrong document. State: the manual is corrected, and the promise is weaker than that of 0.3.0.

**Found by** an independent tester (a model), in a recorded run on real nodes.

**How it showed.** Two of three machines went back to images, and a head stopped them. The third was started on its intact disk, as `status` advised. The cluster then waited for `recover`, where 0.3.0 went on.

**Cause.** A node's witness now keeps what its peers once held, so the holder still knows after a restart that both disks are old. If its machine has rebooted too, it does not know, and the cluster goes on.

**Why the product stays as it is.** The two old disks were a majority. They may have committed more while the holder was down, and no head need show that. To go on would lose such commits in silence, against guarantee 13. So this is the same wait as for a majority of empty disks.

**Test.** None was added, since no code changed.
