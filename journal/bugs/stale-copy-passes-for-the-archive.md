# Payments retired into a stale copy of the archive

Kind: loss. State: fixed.

**Found by** reading [the fix for a folder that only the leader had](leader-alone-vouches-for-a-hole.md).

**How it showed.** In the test below. The leader's URL leads to a full copy of the archive. It fills a hole there, and the rows then leave every node, though the real archive lacks them.

**Cause.** The proof that a place was shared was another node's head in it, and a copy has those too. A cluster that 0.2.0 had founded needed no proof at all.

**Fix.** Before and after it reads what is due to retire, the leader stores a new token and [has a majority of the voters read it](../archive-identity.md#no-archive-is-its-own-witness). `archive sync` does the same.

**Test.** `UnbrokenLogTest.nothingRetiresToAFullCopyOfTheArchiveThatOnlyAMinorityReaches`.

**Cost.** Two tiny objects, each with one round trip to the voters, for up to 64 chunks that retire.
