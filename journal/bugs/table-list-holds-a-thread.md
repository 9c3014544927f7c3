# A member's list of tables walked all other banks' tables in one step

Kind: stall. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.5.0.

## How it showed

Two banks had made two million tables. Another's `GET /v1/tables` then held one of the few threads for long reads for 20 s, even after its caller had left.

## The cause

A page ended after 1,000 tables that the caller may see, however many it passed over.

## The fix

The walk gives up its thread after every 2,000 names, and ends if the caller is gone.

Ending the page there would have bounded the request too. But its `next` would be another bank's table, whose name a member must not learn.

## The test

`TableListTest`.

## What it cost

Each step opens the version again. The whole request still takes as long as before.
