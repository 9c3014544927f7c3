# A feed that was polled briefly and seldom never delivered

Kind: crash or hang. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** Polled every 4 s with no wait, it gave none of three writes in 40 s. 0.2.0 passes that case. But it took one
page for each poll, and an idle node sends an empty one every 2 or 3 s, so such a reader fell further behind for ever.

**Cause.** At a67a63e the caller's absence counted as the node's silence. At 9bd4e92 a poll without time stopped after the first
page, even an empty one.

**Fix.** `FeedStream` gathers pages while the reader is away, up to 1 MiB, and a poll takes all of them. Silence counts only while
a page is wanted.

**Test.** `FeedTest.aReaderWhoDoesNotWaitIsNotHeldBackByEmptyPages`, seen to fail.

**Cost.** A feed holds up to 1 MiB and one page.

**Wrong turns.** Reading on while pages come would not do: the blocking stub asks for one message at a time, so a read without a
wait finds nothing though bytes have arrived.
