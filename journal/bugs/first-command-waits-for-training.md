# A script that read the first command's output hung until the start caches were made

Kind: crash or hang. State: fixed.

**Found by** a model running test scripts, which took 60 to 100 s longer on each new install of 0.2.0.

**How it showed.** The command had exited, but whoever read its output through a pipe, as `$(...)` does, saw no end of it.

**Cause.** The training is a shell function with its output redirected. The shell keeps a copy of the old output while such a function runs.

**Fix.** The subshell redirects itself for good before it starts the training.

**Test.** `StartCachesTest`, which was seen to fail without the fix.

**Cost.** None.

**Wrong guess.** I twice put the delay down to a busy machine.
