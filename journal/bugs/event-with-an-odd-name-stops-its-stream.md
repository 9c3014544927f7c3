# An event whose field had an odd name stopped its stream

Kind: stall. State: fixed.

**Found by** an independent tester (a model), on a real node. Release 0.3.0 did not have it.

**How it showed.** An event's function made a map whose key was the first `char` of a member's tag, and the tag began with an emoji. The stream stopped at that row with `PROCEDURE_FAILED`.

**Cause.** An earlier fix made `EventFields` parse each event, to rename fields that would hide the node's. It used the parser for requests, which refuses half a surrogate pair in a name, and names of over 50,000 letters. `Json.write` makes both.

**Fix.** `Json.parserOfWritten` has none of those limits.

**The same mistake elsewhere.** `NumbersAsStrings` had lifted the limits, but still parsed bytes. It now uses the same parser.

**Test.** `EventFieldsTest.anyNameThatCanBeWrittenIsPassedOn`.

**Cost.** An event is decoded to text before it is parsed. That was not timed.
