# A request of 0.1.0 whose ID began with a later day could pay again

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients across an upgrade.

**How it showed.** Release 0.1.0 ran and forgot a payment with an ID such as `2030-02-03/invoice`, whose day was a value date, or just ended after the sweep's edge. After the upgrade its resend ran again, though it stated its first
attempt. Its look-up said "has not run", and its cancel "cancelled". I reproduced it in-process.

**Cause.** An ID that starts with a day was judged by that day alone. To 0.1.0 it was any other text.

**Fix.** A stated first attempt is compared with the [floor](../request-floor.md) of 0.1.0 for every ID. Where there is such a floor, only a UUID of version 7 speaks for itself in a look-up or a cancel.

**Test.** `ResendsTest.aDayInAnIdDoesNotShowThatTheFirstReleaseNeverSawIt`, seen to fail without the fix. The tester's script now holds on a real node.

**Cost.** On such a cluster, the look-up of an ID with a day that has not run is `TOO_OLD` in place of 404, and its cancel needs the first attempt, as for [undated IDs](forgotten-id-is-called-absent.md).

The example gateway cancels a refused payment and knows no first attempt, so there it stops at that line with the node's message. It cannot know that an earlier run did not pay.
