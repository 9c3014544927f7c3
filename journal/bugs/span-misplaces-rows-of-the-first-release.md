# A scan from an ID skips the later rows that 0.1.0 put

Kind: wrong answer. State: open.

**Found by** a model that tried to break the fixes.

**How it showed.** One node made six payments under 0.1.0 (1.3 to 1.8), and two after its upgrade. Over HTTP, a scan of `l.pa` with `appended_after=1.4` gave only the last two, and `appended_through=1.4` gave all of the first six. Neither was an error. The same history made under the new release scanned right, and so did `export --record-after`.

**Cause.** `AppendedSpan.scan` takes all the frozen rows if the span has no start, and none otherwise, though each has its version. A comment in `data.proto` says that they are left out. The HTTP docs do not.

**Fix left to try.** Filter the frozen rows by their sequence numbers when the request has `span_ids`, or refuse such a span. The Java client's scan in stretches relies on the present rule, and its first scan has a span ID too.

**Test.** `RecordScansTest.anIdDividesTheRowsOfTheFirstReleaseToo`, a known issue. It puts its rows under the layout `APPEND`, and does not run 0.1.0.
