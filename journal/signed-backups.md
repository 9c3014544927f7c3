# Signed backups, exports and archived objects

**Decided:** a node signs its head with one more line, which holds the content's hash. A new cluster's ID is a hash of its authority's key.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

A model trying the product as a new user changed a payment in a backup from 2,500 to 7,500, and made the checksums again as the manual describes them. It needed no key. The check, the restore and the full audit all passed.

## Who signs

The rejected options on this page were reasoned about, and not built.

| Option | Verdict |
| --- | --- |
| The command, with the administrator's key | The administrator could edit the file and sign it again |
| A majority, through a receipt for a row with the backup's hash | The others would only repeat one node's word, unless each read its whole state too. A backup must also work without a majority |
| Checking the record against the Merkle tree | Balances and grants are in no tree |
| **The node that reads the rows** | Chosen. It hashes them anyway, and a [signed head](signed-heads.md) takes further lines, so there is one format and one verifier |

A resumed backup may go on from another node, which has not seen the first rows. It now reads them again without sending them. A signature for each frame would spare that, but every backup would pay for a second hash.

An export is made by the client, so at first a node signed only that this caller had reported that hash. Nodes now [read all rows a second time](bugs/export-signature-vouches-for-no-row.md), the archive's included.

The archive was already safe from anybody without its key. Signing adds protection against somebody who has only that key, as after it was rotated out. It happens in `Archive.put`, so a new kind of object needs no code of its own.
A bad signature is not damage. Nodes pass over damage or repair it, and either would hide the attempt.

## Passing for an older release

A forger strips the signature and writes format 2, or drops the terms too and writes format 1. Real files of those formats must still open, and nothing inside a file can settle it, since the forger writes all of it.
Nor could `backup --check FILE`, which has no cluster's folder, tell the real authority from one that the forger had made.

Our first plan was a note in the cluster's folder alone. That left the documented check, and an auditor's, with no defence. The one thing that a forger cannot change unseen is the cluster's name, so the name now carries the evidence.

| The cluster | Evidence that it signs | Evidence for its authority |
| --- | --- | --- |
| Made by this release's `init` | Its ID has 24 digits, where earlier ones had 12 | Those digits are a hash of the authority's key |
| Upgraded | `signed-since` in its folder, which `status` writes; or a term in the backup that has a hash | The folder, or `--authority`. Without either, the check warns |

## Cost

One node and the command shared 10 cores of an AMD EPYC virtual machine, whose other cores were busy. The state had 3 million keys, and 500 MB as a backup. The builds ran in turn, and times are those of the whole command.
The new build both signs and [encrypts](keyrings.md).

| Seconds | Before | First version | Before, again | Final version |
| --- | --- | --- | --- | --- |
| `backup` | 3.6, 3.1, 3.4 | 4.4, 4.2, 4.0 | 3.8, 3.6, 3.7 | 4.2, 3.5, 3.7 |
| `backup --check` | 1.3, 1.2, 1.3 | 2.3, 2.4, 2.4 | 1.3, 1.3, 1.4 | 1.6, 1.5, 1.8 |
| `restore` of the backup | 4.6, 4.8, 5.7 | 5.6, 6.5, 6.6 | 6.4, 5.4, 5.5 | 5.4, 5.4, 5.5 |
| `restore --archive` | 6.1, 5.6, 6.8 | 4.9, 5.9, 6.1 | 7.9, 6.1, 6.0 | 6.0, 6.2, 5.4 |
| `export` | 5.7, 5.2, 5.5 | 5.7, 6.5, 5.8 | 6.1, 6.2, 6.1 | 5.7, 6.0, 6.3 |

We had expected AES to cost under a tenth of a second here, and the first version lost a whole one. We then suspected the loading of the signature's classes, which took only 60 ms.
The final version has the cipher compiled on tiny blocks while the command starts, decrypts and parses on threads of their own, and spares these commands a needless stretching of a password.
Those were not timed apart. A check is still 0.3 s slower.

## What is left

- Whoever has a node's key, or the authority's, can sign anything. After a revocation, [the cluster's folder tells](bugs/revoked-key-signs-files.md) which backups and exports were signed in time.
- A real file from before the upgrade [needs the operator's word](bugs/forged-backup-claims-to-be-old.md), since a forgery can claim to be one.
- A holder of the archive's key can still delete objects, [add revocations](bugs/archived-revocation-can-be-edited.md), and forge the archive's identity. Reads of retired rows rely on the encryption, and `archive check` on the periods' committed hashes.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [backup.md](../docs/backup.md), "Signatures":

- Nodes sign a backup's hash together with a head, and the archive's log and copies of the state in the same way. The check and the restore look for the keyring beside `ca.pem`, and then, unless it is wrapped, where it lay when the backup was made.
- The file `certs/signatures` notes each backup and export that is made or checked with the cluster's folder. The folder learns of revocations that were made elsewhere at the administrator's next `status`, `backup`, `export` or revocation, and then disregards that signer's files which it has noted since the last one. A failover likewise disregards the lost machines' files that were checked since the last `status`. A restore also goes by the archive's revocations.
- A cluster that began with `init` of 0.3.0 or later always refuses an unsigned file, and checks the signer against its ID, which is a hash of its authority's key. An upgraded cluster refuses one from the first `status` after the upgrade on, and checks the signer against the folder or `--authority`.

From [export.md](../docs/export.md), "Exporting for an audit":

- Nodes then read the same rows a second time. One signs their hash together with the export's and with the name of whoever made it, and adds the export to the [audit trail](../docs/audit-trail.md). The check compares every line with those rows, so not even its maker can edit an export unseen.
