# An event's own field `type` hid the event's type

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** The JSON had `type` twice. Python took the application's, and `tidemark events` failed.

**Cause.** The node joined its three fields to the application's without looking at the names.

**Fix.** An application's `type`, `txid` or `cursor` gets an underscore after it. Failing the stream was rejected, since a member who fills a map
could then stop every reader at that row.

**Test.** `EventFieldsTest`.

**Cost.** Each event's JSON is scanned once more.
