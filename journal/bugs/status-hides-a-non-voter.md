# `status` did not say that a node has no vote while anything else ailed it

Kind: other promise. State: fixed.

**Found by** a chance failure of `MembersIT`. Two new members had not yet connected to each other, and the row of each said only "it cannot reach b-2".

**Cause.** The table's one column of notes gave the first thing that applied, and "non-voter" came last. So an operator who counted voters during a fault, which is when it matters, counted too many.

**Fix.** The note begins with "non-voter" whatever follows. `MembersIT` is unchanged.

**Test.** `ClusterStatusTest.aNonVoterIsCalledOneWhateverElseAilsIt`, seen to fail without the fix.
