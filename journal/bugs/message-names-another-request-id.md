# The request ID in an UNKNOWN message was not the real one, so following its advice paid twice

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** `call --request-id Miete-März-2027` lost its answer and exited 5. The message had `Miete-M\xc3\xa4rz-2027`, and
under that ID the payment ran again. The same for a backslash, and for an ID of over 120 bytes, which was cut. It still did at
9bd4e92.

**Cause.** `WriteOperation.verdict` printed the ID with `Bytes.toString`, which escapes and shortens, and `--request-id` takes its
text as it is.

**Fix.** The message has the exact ID. One that cannot be quoted safely, with a control character or a quote in it, is left out:
its owner chose it, and has it. `--json` errors carry `request_id`. A write that is stopped by a signal also says which ID to
repeat it under.

**Test.** `WritesTest.anUnknownWriteIsNamedByItsExactIdOrNotAtAll`, seen to fail. The line after a signal has no test.

**Cost.** None.

**Wrong turns.** Teaching `--request-id` to read `\xNN` looked simpler. It would have changed the meaning of every existing ID
with such text in it, and so paid those twice.
