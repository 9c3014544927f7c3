# An upgrade that changed the peer protocol could not roll, and the manual was silent

Kind: promise. State: fixed.

## Who found it

A model that listed what the documents of release 0.1.0 admit.

## How it showed

It was reasoned from the code.

## The cause

Peers of different versions refused each other.

## The fix

From 0.2.0 on, the log holds the cluster's protocol, which moves only once every member speaks the next. The step from
0.1.0 cannot roll, and the manual says to stop all nodes for it.

## The test

`UpgradeTest` in the simulator, and `RollingUpgradeIT`, both with a made-up next release. They were read against the
report.
