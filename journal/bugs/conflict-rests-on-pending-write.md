# `CONFLICT` was said because of a write that could still be undone

Kind: wrong answer. State: fixed.

## Found by

A model reading 0.2.0 for refusals that rest on uncommitted state.

## How it showed

Only in a test. A client takes a lock if its key is absent, and meets a Pending put. It is told `CONFLICT`, which is not
to be retried. The put turns Invalid, so nobody ever held the lock.

## Cause

`WaitingRefusals` held every final refusal until the state under it was committed, except `CONFLICT`.

## Fix

It holds `CONFLICT` too. If the term ends first, the write is offered to the next leader, or is `UNKNOWN`. The internal
answer "run it here" had borrowed the code `CONFLICT`, and now has a retryable one.

## Test

`RefusalsTest.aConflictIsReportedOnlyOnceTheWriteThatWonIsCommitted`. Seen to fail without the fix.

## Cost

On a busy cluster a conflict is now answered after one commit's delay, as a success is. Clients that fight over one key
retry that much later. Not measured.
