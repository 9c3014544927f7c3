# A session whose message had no room ended with an internal error

Kind: wrong error. State: fixed.

## Who found it

A developer (a model), with 180 banks that sent messages of 4 MB at once.

## How it showed

Sessions ended with `INTERNAL`, or with an HTTP status of 500, in place of `OVERLOADED`.

## The cause

The refusal was thrown into the stream of the request's data. Armeria took that for a broken request, and gRPC's handler never saw it.

## The fix

The session ends itself with the refusal, and the rest of its input is dropped.

## The test

`MemoryIT.aSessionWhoseMessageHasNoRoomIsToldSo`.

## What it cost

Nothing.
