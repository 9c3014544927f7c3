# A scan from an ID skipped the later rows that 0.1.0 put

Kind: wrong answer. State: fixed.

**Found by** a model that tried to break the fixes.

**How it showed.** One node made six payments under 0.1.0 (1.3 to 1.8), and two after its upgrade. Over HTTP, a scan of `l.pa` with `appended_after=1.4` gave only the last two, and `appended_through=1.4` gave all of the first six. Neither was an error. The same history made under the new release scanned right, and so did `export --record-after`.

**Cause.** `AppendedSpan.scan` took all the frozen rows if the span had no start, and none otherwise, though each has its version. A comment in `data.proto` said that they were left out. The HTTP docs did not.

**Fix.** Where a bound of the span is one of the request's IDs, as it always is over HTTPS, the frozen rows go by their versions. A page ends after 10,000 rows that it passed over.
Every frozen row is older than every appended one, so an append among the million transactions before the span shows that none need be read.

**Rejected.** The same rule for bare sequence numbers. The Java client and `export` read a long record in stretches of those, and each stretch would read all the frozen rows again. Their rule is unchanged, and the client's method now states it.

**Tests.** Both of `RecordScansTest`, seen to fail without the fix. They put their rows under the layout `APPEND`, and do not run 0.1.0.

**Cost.** On a table with frozen rows, a span that starts before its first append, or after a long pause in its appends, reads all the frozen rows of its range. This was not timed.
