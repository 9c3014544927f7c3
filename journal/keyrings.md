# Keyrings

**Decided:** keys are files that only grow, and travel as certificates do. The command encrypts a backup, and only under a key that somebody was told to keep.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Backups were plain. The archive had one key, which could not be changed and lay in plain on every node. A node took an object under any other key for damaged, and wrote it again, so a second key could not simply be added.

## Decisions

The rejected options were reasoned about, and not built. [Signed backups](signed-backups.md#cost) has the cost.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a new key reach the nodes? | The operator copies a file, which they reread | A ring in the archive under a master key, or a row in the log. Both spare the copying, but whoever has stolen a node's key gets every later key too |
| When does a node write with it? | Once every peer that answers has it | At once, which cuts the others off from the archive while the file is being copied. A committed switch, which a restore to an earlier point would turn back to the leaked key |
| How is an unknown key told from damage? | The key's ID has a check under the first key | A bare ID, where one flipped bit would stall the archive for good. A CRC, with which another cluster's object would do the same |
| Which key encrypts backups? | Their own | The archive's. Running nodes would hold it, and nobody was ever told that backups depend on it |
| What does an upgraded cluster do? | Writes plain backups, with a remark, until `key rotate` | Making a key at the first backup. That is a nightly job whose output nobody reads, and the key would die with the machine |
| Who encrypts a backup? | The command | The node. `GET /v1/backup` and the Java client would hand their callers a file that needs a key they have never heard of |
| With which cipher? | AES-GCM on blocks of 64 KiB, with random nonces | The archive's stream, which cannot be resumed without repeating a nonce |
| How does `backup --check FILE` find its key? | The file says where its keyring lay | Requiring an option, which breaks every script. A wrapped ring is not taken on the file's word, as a backup could then choose a program to run |
| Are exports encrypted? | No | An auditor reads one with ordinary tools, and has none of the cluster's keys |

## What is left

- `key wrap` was run only with a shell script as the service.
- The look for dm-crypt was run only on folders that imitate sysfs, and on a machine without it. An operator cannot declare a cloud's encryption.
- The authority's key and the nodes' own keys stay in plain files. No key is ever dropped from a ring, and none rotates by itself.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [keys.md](../docs/keys.md), "Rotate":

- After a rotation, a node reads its new `archive.key` within 2 s, and writes with the new key once every node that answers has it, whether or not it restarts meanwhile. No restart takes it back to an older one: a node that starts with a key that it has not yet used archives nothing until the others have answered, or for 30 s. `key rotate` refuses if a node has other keys than the folder.
- Whatever is encrypted names its key, so a missing key is never taken for damage. A restore or a check stops, and names the key. A node that lacks one treats the archive as down, and `status` says so.

From [keys.md](../docs/keys.md), "Use a key service":

- `key wrap` also wraps the copies in the folders of removed nodes, and the key of an archive that is added later. Before any file changes, it checks that every key comes back.
