# A bad sector or a full quota stopped a node in another language, or at an opening

Kind: crash or hang. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Under a German locale, a follower with one bad sector in its log exited at every start, and a quota halted it. In any locale it did the same if the bad sector held the inode of a table or a segment.

**Cause.** Java gives an error only as text, in the process's language, and the log looked for the English words. Both the log and the engine took only a failed read for damage, and not a failed opening.

**Fix.** The log asks the C library for the words, as the engine does. The two modules share only the API, which Java 17 must run, so each has its own call. Opening an existing file counts as reading it. `EBADMSG` and `EUCLEAN`, by which ext4 and XFS report their own damage, count as bad sectors. If the only segment cannot be opened, the vote file shows that the disk works.

**Tests.** `BadFilesIT.aFileThatCannotBeOpenedIsReplacedFromAPeer` and `EngineFailuresTest`. The language has no test, since that needs the C library's translations to be installed. The faults were injected. A real file system may also refuse to delete such a file, and then needs a check.

**Cost.** None.
