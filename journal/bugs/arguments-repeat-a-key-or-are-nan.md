# A map of records lost an entry, and the text "NaN" passed as a price

Kind: wrong answer. State: fixed.

**Found by** a model that tried to break [the strict binding](arguments-bound-loosely.md), at b58e6aa.

**How it showed.** A `Map<Integer, Leg>` with the keys `1` and `01` had one entry. The key `200` of a `Map<Byte, Long>` became -56. `"NaN"` passed `if (price <= 0) refuse`, and 1e999 became infinity.

**Cause.** The keys seen so far were kept in the parser's current value, which Jackson overwrites after each record. The first test had only numbers as values. Jackson takes "NaN" before it asks whether text may stand for a number.

**Fix.** Each map keeps its keys in the context while it is read. `Json.readArguments` refuses what is not finite.

**Tests.** `JsonTest.aKeyIsNeitherRepeatedNorWrappedWhateverTheValuesAre` and `anArgumentIsAFiniteNumberThoughARowNeedNotBe`. Both failed without the fix.

**Cost.** A procedure cannot be sent NaN.

**A wrong guess.** That `Json.read` itself should refuse NaN. Applications of 0.1.0 read their stored rows with it, and a row with a NaN would have become unreadable.

**Left as it is.** A field declared as `Object` or `Number` gets a fraction as a `Double`. Giving it a `BigDecimal` would break the casts of existing jars. Declare `BigDecimal` for exact fractions.
