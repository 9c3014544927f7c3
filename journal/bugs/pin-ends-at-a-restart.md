# A restart of its node ended an audit's pin

Kind: promise. State: fixed.

**Found by** a model reading the manual against the brief at a67a63e. The manual admitted it.

**How it showed.** By reading. After a restart the pin was `NOT_FOUND`. A version past the retention is then reclaimed before it
can be pinned again, and no other node has it.

**Cause.** Pins were only in memory.

**Fix.** A node writes its pins to the file `pins` within 2 s of a change, and a start resumes them, under their IDs, for the
longest lease.

Two gaps were left. A repair took a peer's state, whose history began later, and a node that fell behind took a checkpoint and never had the log after its pin.
Now each node tells the others its oldest pin every 2 s, and they keep history and log for it too, across their own restarts.
A tester at f571b86 found a third: the state that is [kept for a pin](pin-ends-at-a-copy-of-the-state.md) at an install was deleted by the next start. It now stays.

`history_disk` and a short disk still overtake a pin. That bound is what keeps an audit from filling the disk. So does a [state that is put together](every-state-is-damaged.md).
The others learn nothing from a node that is cut off, and forget after ten minutes. Such a node keeps the version, but may lose the log after it.

**Test.** `ClientIT.aPinOutlastsARestartOfItsNode`. Without the fix it fails early, waiting for the file.
`DamagedStateIT.aPinAndTheLogAfterItOutlastTheLossOfItsNodesState`, and `aPinOutlastsARestartAfterTheInstallOfACheckpointThatLacksItsVersion` and `aPeersPinHoldsHistoryAndIsNotPassedOn` in `RetentionTest`.
The first of those was seen to get `TOO_OLD` when no pin is told to the peers and its wait for their file is left out, and the last when none is held for them.

**Cost.** A new file in the data folder. After a restart, an abandoned pin holds history for 10 minutes.
A pin now takes disk on every node, and peers have one more topic.
