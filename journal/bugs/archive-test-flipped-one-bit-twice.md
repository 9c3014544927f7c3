# The archive's faulty store could mend its own damage

Kind: test. State: fixed.

**Found by** seed 8018 of `ArchiveTest`, in a wide run of 0.2.0 before its release.

**How it showed.** A restore met a damaged object that the archiver had read back and found sound.

**Cause,** as that run's notes give it. `FaultyStore` flipped the lowest bit of a random byte on a write, and of another random byte on a
read. Once they were the same byte, so the read-back saw the right bytes. No archiver can notice that.

**Fix.** A read flips another bit than a write. The faults are as frequent, and are drawn as before.

**Test.** The seed now runs in `ArchiveTest`. It was **not** seen to fail: at 9bd4e92 it passes without the fix too, as later
changes dealt it anew.
