# `recover` gave proved commits up without `--give-up`

Kind: commits given up in silence. State: fixed.

## Who found it

Two independent testers (models), on real nodes of release 0.5.0.

## How it showed

Two machines of three were lost while the archive was away. The operator waived the archive, as advised, and recovered. With the archive back, `status` and `sync` were content, and ten archived payments were `LOST`.

A commit that only a logbook or a client's head proved was dropped without `--give-up` too.

## The cause

`MissingCommits` excused all proofs but the archive's once a majority of disks was lost, on the view that the operator expects a loss then. Under a waiver the archive gave no proof, and the new part was begun without a look at the old one's end.

## The fix

The excuse is deleted. A proof that arrives after the order calls the recovery off, as only the archive's did.

A break that is made without the archive says so. If the archive then has a commit that it dropped, every node stops until a recovery names that. [The design](../the-archives-reach.md#a-recovery-under-a-waiver) has the other options.

## The test

`WaivedRecoveryTest`. The simulator's disasters now also require that the operator has named every proved commit that is lost.

## What it cost

A recovery of a busy cluster mostly takes a second command. The stop needs a leader of this release at the break.
