# A command whose output could not be written exited 0

Kind: wrong answer. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** The data was missing, with success.

**Cause.** The stream's error was never looked at.

**Fix.** 0.2.0 had mended it. `Main` checks it after every command.

**Test.** `SetUpIT` writes to `/dev/full`. It was not run with the fix removed.

**Cost.** None.
