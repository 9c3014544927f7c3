# `init --from` made a new key in place of a missing one, and `--archive` dropped the delay and the retention

Kind: promise. State: fixed.

**Found by** a model that read the operator's tools at eca52f2.

**How it showed.** With `certs/archive.key` gone, `archive sync` passed and the successor got a key that opened nothing. With `--archive`, it kept everything for ever, at the default delay.

**Cause.** A missing key meant a client's copy of the folder to `sync`, and a new cluster to `init`. A new URL meant a new table.

**Fix.** `init --from` refuses, and says where the key is. `sync` and `status` miss it in a folder that has the authority's key. `--archive` changes only the URL.

**Test.** `InitCommandTest.anArchivesKeyThatIsMissingIsNotReplacedByANewOne` and `anotherArchiveKeepsTheOldOnesTimes`, which failed before, and `LostArchiveIT.syncDoesNotVouchForAnArchiveThatTheFoldersKeyCannotOpen`.

**Cost.** Whoever keeps that key elsewhere must put it back for `sync`.
