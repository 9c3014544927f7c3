# A row that could not be read counted as absent, and the result was Committed

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes and in the embedded store.

**How it showed.** After one flipped bit or a passing read error on one follower, balances of 1,000 became 400 on every replica. Covered payments were declined as `no_such_account`, counters began again at zero, and Committed deletes had no effect. The damaged node logged nothing.

**Cause.** Since 0.3.0 the keys that a transaction only writes are looked up together, by RocksDB's `multiGetAsList`. The Java binding gives null for a read that failed, just as for an absent key. The leader takes what a run has fetched as the key's prior value. The tests missed it because their data fits in the hot cache.

**Fix.** `RecordReader.getAll` repeats each null with a `get`, which throws and notes the damage. The binding's other `multiGet` does give a status for each key, but needs direct buffers of the values' sizes in advance.

The leader still trusts its followers' values. It takes no run from a program with another fingerprint, so a leader of this release runs the requests of a 0.3.0 follower itself.

**Elsewhere.** Every `catch` in the store, the log, the replica and the node's own packages was read, and so was every test for a file. `Files.exists` and `File.listFiles` also say "nothing there" after an error. These places now throw:

- A staged checkpoint that could not be examined was passed over, and would have replaced a newer state at a later start.
- The embedded store opened unchecked if it could not examine its record of the last commit.
- The states that are kept for pins were forgotten, and the record's open file was not parted from a checkpoint's.
- Deleting a folder, or setting it aside, succeeded with the folder still there.

The filters and the hot cache prove nothing absent unless their survey has ended without an error, and all iterators check their status. [Retired rows](transaction-misses-retired-rows.md) had the same mistake.

**Tests.** `UnreadableRowsTest` flips a bit every 3,000 bytes of every file of a state, opens each copy with cold caches, and makes every kind of read and write. Each must fail, or give the sound state's answer and the same bytes for the log. Without the fix it found an add that was declined as absent. `UnreadableFoldersTest` and one case of `StoreFolderTest` also failed without it.

**Cost.** A small key that is absent, and of which the hot cache cannot tell that, is looked up twice. That was not measured.
