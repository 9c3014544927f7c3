# A feed moved on before its page was decoded

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** With a scripted node, a poll threw at a bad page and the next went on after it. No real node is known to send such a page.

**Cause.** `FeedFailover` took a page's position when it arrived.

**Fix.** The position moves once all pages of a poll are decoded. Otherwise the stream is opened again at the old one.

**Test.** `FeedTest.aPageThatCannotBeDecodedIsNotPassedOver`.

**Cost.** None.
