# A restart of its node ended an audit's pin

Kind: promise. State: partly fixed.

**Found by** a model reading the manual against the brief at a67a63e. The manual admitted it.

**How it showed.** By reading. After a restart the pin was `NOT_FOUND`. A version past the retention is then reclaimed before it
can be pinned again, and no other node has it.

**Cause.** Pins were only in memory.

**Fix.** A node writes its pins to the file `pins` within 2 s of a change, and a start resumes them, under their IDs, for the
longest lease.

What remains: a pin is on one node and goes with its disk, and `history_disk` still overtakes it. That bound is what keeps an
audit from filling the disk.

**Test.** `ClientIT.aPinOutlastsARestartOfItsNode`. Without the fix it fails early, waiting for the file.

**Cost.** A new file in the data folder. After a restart, an abandoned pin holds history for 10 minutes.
