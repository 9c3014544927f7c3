# A starting node failed a peer's question about its status

Kind: needless error. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.5.0.

## How it showed

A node that started while a revocation waited for it logged a `NullPointerException` four times. The revocation was still answered rightly.

## The cause

`Front` answers its peers before its constructor has built the client port, and a status asked that port for its connections.

## The fix

The count is an object of its own, made before both.

## The test

None forces the moment, which lies inside a constructor. The status no longer refers to the port.

## What it cost

Nothing.
