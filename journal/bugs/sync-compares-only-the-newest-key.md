# `sync` passed a keyring that opened no archive

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** After a rotation, one digit of the first key in `certs/archive.key` was changed. `sync` exited with 0, and a restore from that folder failed.

**Cause.** The folder and the nodes compared only their newest key.

**Fix.** A node's status lists all its keys, and `sync`, `status`, `archive move` and `key rotate` compare the list. `sync` also has every wrapped key unwrapped, since the name beside it proves nothing about its bytes.
A keyring that an administrator cannot read now counts as missing, where it used to skip the comparison.

**Test.** `ClusterStatusTest.aRingWhoseEarlierKeysAreNotTheNodesIsNamed`.

**Cost.** With wrapped keys, `sync` needs the key service on the machine where it runs.
