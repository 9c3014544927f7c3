# An event whose field had an odd name stopped its stream

Kind: stall. State: fixed.

**Found by** an independent tester (a model), on a real node. Release 0.3.0 did not have it.

**How it showed.** An event's function made a map whose key was the first `char` of a member's tag, and the tag began with an emoji. The stream stopped at that row with `PROCEDURE_FAILED`.

**Cause.** An earlier fix made `EventFields` parse each event, to rename fields that would hide the node's. It used the parser for requests, which refuses half a surrogate pair in a name, and names of over 50,000 letters. `Json.write` makes both.

**Fix.** `WrittenJson` parses without those limits, and reads the escape of a surrogate as another letter. The parser only says where tokens are, and the underscores go into the original bytes.

**A wrong guess.** A parser of characters was expected to take half a pair. It refuses that too.

**The first fix was too narrow.** Another tester (a model) stopped a stream with a map of 1,000 pairs of accounts. The parser of bytes keeps a table of names, and takes many collisions in it for an attack. Each byte is now parsed as one character, with no such table.

**The same mistake elsewhere.** `NumbersAsStrings` had lifted the limits, but also refused half a pair, in an event or a result. It now adds its quotes in the same way.

**Test.** `EventFieldsTest.anyNameThatCanBeWrittenIsPassedOn`, `manyNamesThatAreAlikeArePassedOn` and `NumbersAsStringsTest.onlyTheNumbersChangeWhateverTheNamesAre`.

**Cost.** An event is copied twice before it is parsed. That was not timed.
