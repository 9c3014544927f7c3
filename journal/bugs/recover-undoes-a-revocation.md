# `recover` let a revoked certificate back in

Kind: security. State: partly fixed.

## Who found it

A model testing the operator's tools.

## How it showed

A name was revoked while one node of three was down. The other two lost their disks. After `recover`, all three accepted
the certificate again, while `cert list` called it revoked.

## The cause

A revocation is a row, and was lost with the other last writes. `restore` takes revocations from the cluster's folder,
but `recover` did not.

## The fix

`recover` waits for a leader, compares `sys.revoked` with what the folder has revoked, and commits what is missing. It
leaves out a certificate that a named node uses, and says so: a lost `replace` may have revoked the very machine that
has the best disk. Running it again finishes an interrupted run.

## The test

`LostRevocationIT`, which fails without the fix.

## The cost

With revocations in its folder, the command waits up to two minutes for a leader.

## What remains

Two gaps remain, and neither has a test. The certificate works from the election until its revocation is committed
again. To close that, the request would carry the folder's revocations, and the survivors would take them up once all
have checked the caller; this was not built. And a revocation that the folder does not know, such as one made through
the API, stays lost.
