# A bucket that stalls, throttles or goes cold

**Problem.** The archive had only met small, healthy servers. Three mock buckets, each doing what S3 documents, broke it:

| The bucket | 0.2.0 | Now |
| --- | --- | --- |
| Stops reading one HTTPS upload | That node archived nothing for the 300 s that were watched | It goes on after the attempt's minute |
| Answers `503 SlowDown` for 10 s | A restore exited after 2 s, and a copy of the state began again | Both finish |
| Moves old objects to a cold class | No copy was finished again, and a failed restore named no object | Two new copies in 40 s, and the restore succeeds |

Each was run once, against a mock on loopback. Nothing ran on Amazon S3.

**The stall.** The SDK ends an attempt by closing its socket, and the JDK's TLS socket waits for the blocked write before it closes. Apache's client turns lingering off first, and so does not wait.
It adds four jars. The SDK's Netty client was not tried, since every caller here blocks.

**Throttling.** One number of attempts serves all errors, so the two kinds get different pauses: at most 100 ms after a failure, and up to 25 s after `SlowDown`.
A bucket that is down therefore still shows in `status` at once.

**Cold objects** count as lying on a bad sector. That needed no new rule: such an object is written again where a node still has its content, and it never makes the archive seem shorter than it is.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [archive.md](../docs/archive.md), "When it fails":

- What the cluster does when the archive has one of these faults:
- *Has lost one copy of an object:* Uses [the other](../docs/archive.md#how-it-is-written), and replaces it. The next rows are about the loss of both.
- *Has a damaged, unreadable, foreign or missing chunk:* Writes it again if a node's log still has it; the writer rereads those, and all since the last copy, at up to 1 MB/s and about a chunk a second. It looks for missing ones since that copy every 10 s or so. A restore stops at any other, and names the last ID that it can reach.
- *Has lost old log of rows that have not retired:* Stores those files of the record themselves, with a new copy. If the cluster is lost first, [`restore --retire-damaged`](../docs/backup.md#restore) does without them.
- *Has a damaged or unreadable piece of its newest copy:* Makes a new copy; the writer rereads the pieces at up to 1 MB/s too. A restore passes over such a copy.
- *Throttles, or stalls a request:* Tries that request again. An attempt gets one minute, and all attempts three. A restore rides out a minute of throttling.
- *Has moved objects to a cold storage class, such as Glacier:* Counts them as unreadable, and so writes again what it still can. A restore names an object that it needs, which you must bring back first. Give the bucket no such lifecycle rule.
- *Has a damaged or missing revocation:* Writes it again within a minute. A restore stops at a damaged one, and says how to go on.
- *Was written with another key than a node's:* Keeps that node away from it, and so that node keeps its log. Give the archive's key to every node, and to `certs/`. `sync` fails while any key in `certs/` differs, is missing or cannot be unwrapped.
- *Has an object under a [newer key](../docs/keys.md#rotate) than a node has:* Counts as down for that node, which names the key and overwrites nothing.
- *Has an object that a holder of its key has edited:* Fails `sync` and a restore, which check [signatures](../docs/backup.md#signatures) and name it. Nodes take it for damaged, and so never stop for a forged head. Delete it, and its twin takes its place. Then rotate the key.
- *Has an unsigned revocation that the cluster lacks:* Fails `sync`, since a restore would apply it. Make that revocation, or delete the object.
- *Has no identity, as an empty mount point or an emptied bucket:* Takes it to be down. If it is lost for good, run `archive move --lost`.
- *Lacks rows that have retired:* Names the first that is missing. Fetch them with `archive move --from`, or give them up with `--lost`.
- *Lacks files of the record, or a parent's objects, that a move by 0.3.0 left behind:* Names them. Fetch them from the old place with `archive move --from`, or give up the restores that need them with `--lost`.
- *Lacks a recovery that the node's last archive had, as after a move by the command of 0.3.0:* Takes it to be down, and fetches the rest if it reaches the old place. Otherwise it names that place. Fetch the rest with `archive move --from`, or give it up with `--lost`.
- *Lacks log that no node has, or a part of its newest copy:* Makes a new copy of the state. IDs in a hole cannot be restored to.
