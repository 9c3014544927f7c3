# A cluster on old images issued an ID again, and a read after that ID lacked its write

Kind: wrong answer. State: fixed, but for [four cases](../dated-terms.md#what-is-left).

**Found by** playing [old disks on a majority](old-disks-on-a-majority.md) on three real nodes of 0.2.0, with copies of the files for the images.

**How it showed.** A client wrote a row at 5.6. All three nodes were set back, elected a leader of term 5 again, and gave 5.6 to another write.
The client's ID was still "Committed", and a linearizable read with `after=5.6` lacked its row. That happened in one run of three.

**Cause.** An ID names one transaction only as long as no term is held twice, and the disks that would have remembered the term were old.

**Fix.** A [head](../signed-heads.md) has the log's running hash beside the ID. A request that shows an unsigned one fails with `LOST`, and a signed one stops the cluster until `recover` gives the ID up.
A client that shows no head [cannot be told](../../docs/assumptions.md) until somebody else's head has stopped the cluster.

**Test.** `SetBackClusterIT.oldImagesThatIssuedAnIdAgainStopAtItsSignedHeadUntilRecoverGivesItUp`.

**The cause was removed in 0.4.0.** An election after a start [takes its term from the date](../dated-terms.md), so the ID is not issued again. `DatedTermsTest` shows it.
