# A half-closed session ended before its Pending writes were final

Kind: broken promise. State: fixed.

## Who found it

It was reasoned from the code. An independent tester (a model) then showed it on real nodes of release 0.5.0.

## How it showed

A client sent a write that asked for its Pending ID, and closed its side of the stream. In 16 of 20 sessions the node ended with OK and no final status.

## The cause

`Session` counted only the requests that had no reply.

## The fix

A Pending reply keeps its request counted until its final status is sent.

## The test

`SessionIT.aHalfClosedSessionEndsOnlyOnceItsPendingWritesAreFinal`.

## What it cost

Such a session now stays open while there is no majority, as any other does.
