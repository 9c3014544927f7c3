# Asking about one lost write hid the loss of another

Kind: wrong answer. State: fixed.

**Found by** three models at a67a63e, one of them in a record of requests under faults.

**How it showed.** One HTTPS connection wrote A and then B, and both were undone. It asked for the status of B, and its next read
lacked A, with 200. It still did at 9bd4e92.

**Cause.** The node kept only each term's newest ID, and dropped it when a reply called that one Invalid.

**Fix.** [One rule](../own-writes.md) keeps every unsettled ID. A status reply now [clears nothing](status-reply-takes-the-notice.md).

**Test.** `OwnWritesTest`, and `CutOffIT.onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt`. On the old code that test fails
at an earlier line. A tester's script showed this case there.

**Cost.** A node holds an ID for each write that it has answered as Pending, until that is final, and one entry for each term with
a loss that nobody was told of.
