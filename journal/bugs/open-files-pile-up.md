# Open files grew until the node or the embedded store failed

Kind: crash. State: fixed.

**Found by** two models testing release 0.1.0.

**How it showed.** Under rising request IDs, with idle connections, and with one commit after another in an embedded store.

**Fix.** Version 0.2.0 had mended it. Small neighbouring files are merged, the engine keeps at most a quarter of the limit open, and
connections are limited by it. All three reproductions were run again, and held.

**Test.** `UpkeepTest.flushesOfAscendingKeysLeaveFewFiles`. It was not run on 0.1.0.
