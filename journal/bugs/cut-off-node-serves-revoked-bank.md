# A cut-off node goes on showing a revoked bank the data that it had

Kind: security. State: open.

**Found by** a model reviewing the code at a67a63e. The manual admits it.

**How it showed.** 15 s after a revocation and a withdrawn grant, a node that was cut off before them still answered both banks'
committed reads.

**Cause.** It cannot learn of the revocation.

**Fix.** None keeps the other promises. Without a majority, nodes must go on serving committed reads. A node sees just the same
whether the others are dead, or have revoked the bank behind a cut, so it must answer alike in both cases. A time limit on
rights would end all committed reads in every outage that outlasts it.

The harm is bounded: the node shows only what the bank could read before the cut, since rights are [as new as the
data](rights-older-than-data.md), and it can commit no write.

**Test.** `CutOffIT.aCutOffNodeShowsARevokedBankNothing`, expected to fail.

**Cost.** None.
