# Once the archive's retention had deleted anything, statements since a time and `archive check` failed

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** `ledger statement --since` was `TOO_OLD` for a span well inside the retention. `export` named the node's log in its error, and `archive check` exited 1 for ever.

**Cause.** All read the feed from 0.0, and none could tell deleted log from lost log.

**Fix.** A node now says what the retention has given up, with its ID and time. A feed with `since_ms` passes over it if all of it is earlier, and a statement asks for that.
`archive check` calls such periods older than the retention. An export of everything still fails, as it would not be whole; the error names the ID for `--record-after`.

**Test.** `ArchiveRetentionTest.aReaderIsToldWhatTheRetentionGaveUpAndPassesOverItIfThatIsEarlyEnough`.

**Cost.** One field of `FeedRequest`.
