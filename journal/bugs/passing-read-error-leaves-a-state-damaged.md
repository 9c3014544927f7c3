# After one failed read, a lone node's state counted as damaged until a restart

Kind: crash or hang. State: fixed.

**Found by** a model reading the code while it fixed [a relative](passing-read-error-deletes-the-log.md). It was then shown on a real node.

**How it showed.** A file of values gave `EIO` for a moment, on a lone node whose log was trimmed. `status` said for good that the state awaited a sound copy. Such a state is not copied to the archive either.

**Cause.** The engine never forgot damage, and a node without peers tried its one repair, from the log, only once.

**Fix.** It tries again, at pauses that grow to a minute. If the log cannot help and the damage was a failed read, it checks that file and the list of files against their checksums, and forgets the damage if they match.
A failed read never takes the place of a bad checksum that is known. A node with peers fetches a copy, as before.

**Test.** `PassingReadErrorIT.aLoneNodesStateIsSoundAgainWithoutARestart`, seen to fail without the fix.

**Cost.** A lone node with damage rereads its log or that file once a minute. Only the last file that failed is checked; another is found again by the next read of it, or by the check of cold files.
