# While a drop or a step of an upgrade was Pending, an auditor's index reads lost rows

Kind: wrong answer. State: fixed.

**Found by** a model that tried to break [the fix for Pending drops](pending-drop-decides-committed-reads.md), at 57d9843. That fix had caused it, and no release had it.

**How it showed.** With no fault, 58 of an auditor's 1,344 index reads gave none of five rows. An administrator's gets of an unrelated table got `UNAVAILABLE`.

**Cause.** `Access` asks a rule about uncommitted data only if some rule has opened the watermark's snapshot. That alone had exempted those who read everything, as no rule is asked for them. The catalog now opens that snapshot too.

**Fix.** They are exempt by name.

**Test.** An administrator's read in `QueryRightsIT.aDropThatIsOnlyPendingHidesNothingThatIsCommitted`, seen to fail without the fix.

**Cost.** None.

**Wrong guess.** I had read that condition, and took the new snapshot for harmless, as it would only have a rule asked once more. I thought only of members.
