# The rollback drill undid 1,486 versions where 1,500 are required

Kind: test. State: fixed. The system was right.

**Found by** `DrillsIT.rollback`, in the project's CI, on code that had passed the same check before.

**Cause.** The drill throttled the leader until its count of Pending versions passed the depth by 5%, and then cut it off. That count includes versions that the other regions
already hold and have not yet acknowledged. Those survive the cut, so fewer were undone than the drill had seen.

**Wrong guess.** That the margin of 5% was too small. A larger one only makes the miss rarer.

**Fix.** The drill counts what the leader has on disk and no node outside its region has. The links still deliver between the last look and the cut, so the depth is taken from the
nodes afterwards. A round that fell short is judged like any other and followed by a deeper one, at most twice, and `rounds_replayed` says so.

**Test.** `DrillsIT.rollback`, which still requires 1,500.

**Cost.** None to the product.
