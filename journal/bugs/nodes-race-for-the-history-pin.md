# A node exited at its first start, because another wrote the folder's pin at the same moment

Kind: promise. State: fixed.

**Found by** `LogArchiveIT`, once, on a busy machine.

**How it showed.** Three restored nodes started together from one folder on loopback. One exited with `history.new: no such file`.

**Cause.** Each of them pins the history in the cluster's folder, and so does `status`. All used one draft's name, so one renamed the draft that another was about to rename.

**Fix.** Each write has a draft of its own.

**Test.** `HistoryPinTest.nodesThatStartTogetherCanAllPinTheHistory`.
