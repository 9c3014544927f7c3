# A test gave its first command before the node could take writes

Kind: test. State: fixed, by reasoning.

**Found by** the full check at 9bd4e92, on a machine with about six runnable threads for each core.

**How it showed.** `ArchiveIT.itRunsAnApplicationThatItHasNeverSeen` took 164 s, and one `tidemark call` ended with "OVERLOADED: timed out in this client's backlog".

**Cause,** as far as it is known. The test waited for the node's "is listening", and then left the node's election, the activation of its application and the command's own cold
start to share the command's 10 s. The message says that a connection was up when the time ran out, and that the write had not been sent. The test keeps no
log of the node, so which of those was slow is not known.

**Fix.** The test waits until `status` says that writes are possible.

**A failed try.** That change was committed without being run. It looked for one blank between the two words, where `status` prints a column, and failed the full check at b58e6aa.
