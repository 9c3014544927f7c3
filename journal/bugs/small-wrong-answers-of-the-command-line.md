# Several edges of the command line and the Java client gave a wrong code or a raw exception

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at a67a63e. Each was seen once.

**How it showed.** Under `--json`, a wrong `--node` or `--as` printed plain text. `--timeout 1e10` and `await` of a very long
duration ended in `ArithmeticException`. `Feed.poll` on a closed client threw `RejectedExecutionException`. `tx --wait` on an ID
that stayed Pending exited 1, "no effect". A key with U+FFFD was printed as it is, and then refused as an argument.

**Cause.** `Main.explain` did not know of `--json`. `Duration.toNanos` overflows. The feed used the client's threads after they
had stopped. A wait that times out is `UNAVAILABLE`, whose exit code is 1. `Text.show` did not know what `ClientCommand` refuses.

**Fix.** Mistakes are JSON too, once the options have been parsed. Durations saturate. The feed says that the client is closed.
`tx --wait` exits 5. The character is escaped.

**Test.** `MainTest.aMistakeInTheConnectionIsJsonIfThatWasAskedFor`, `TextTest.anyKeyIsShownSafelyAndCanBeTypedBack` and
`WritesTest.aPendingHandleOfAClosedClientIsUnknown`, all seen to fail, and
`FeedTest.aReaderWhoDoesNotWaitIsNotHeldBackByEmptyPages`. The exit code of `tx --wait` has no test.

**Cost.** None.
