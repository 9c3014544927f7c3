# A bank's text forged a line of the log

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on a real node of release 0.5.0.

**How it showed.** A policy parsed a payment's reference as a number. The reference had line feeds, a line in the log's format and a terminal's escape, and the log showed them as they were.

**Cause.** The log's pattern cleaned only the message. Logback appends the exception by itself.

**Fix.** The pattern cleans the thread's name and the exception too, and indents each line of the exception, so only an event begins at the margin. It now also replaces the control characters and line separators beyond ASCII.

**Test.** `LogFormatTest`.

**Cost.** An exception's text can still look like a frame of its own trace.
