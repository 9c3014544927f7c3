# A fraction in a field of type `Object` or `Number` was rounded

Kind: wrong answer. State: fixed.

**Found by** a model that read the journal of 0.3.0, which admitted it.

**How it showed.** 12345678901234567.89 became the nearest `Double`.

**Cause.** That is Jackson's default.

**Fix.** Such a field gets a `BigDecimal` whenever a `Double` would print another value. Other fractions stay `Double`, so that existing casts work.

**Test.** `JsonTest.aFractionOfNoDeclaredTypeIsNeverRounded`.

**Cost.** A cast to `Double` fails where it used to round.
