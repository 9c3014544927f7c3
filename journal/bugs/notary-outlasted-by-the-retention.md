# A notary that was off for longer than the retention could not report a break

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes.

## How it showed

After a restore, such a notary exited with 1 and `TOO_OLD`, and offered no break to accept.

## The cause

A node builds the proof from a notary's last size out of the rows around it, which the retention had deleted. The notary let that error out before it had seen the new epoch.

## The fix

The notary then asks for the head without a proof. In a new epoch it reports the break, and counts no tree as kept whose proof is gone. A node that lies about its retention thus only puts more rows in doubt.

Within one epoch, or on a return to an earlier one, the notary still stops, and now says why and what to do. Offering that as a break was rejected: an operator could answer `TOO_OLD` to hide a fork, and one key would have signed two histories under one name. A proof would need every row's hash to be kept beyond the retention.

## The test

`NotaryTest.afterABreakTheRowsWhoseProofTheRetentionHasDeletedAreInDoubt` and `theRetentionExcusesNoProofWithinAnEpoch`.
