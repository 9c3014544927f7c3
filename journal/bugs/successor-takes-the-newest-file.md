# `init --from` a stopped demo took its members from whichever `node.toml` was newest

Kind: wrong answer. State: fixed.

## Who found it

A model testing the operator's tools, as a lead from reading the code.

## How it showed

In a test, touching a removed member's file brought that member into the successor.

## The cause

A stopped demo has no `cluster.json`, and the files' times stood in for it. A copy or an edit changes those.

## The fix

The members are the one list on which all the nodes in it agree. With no such list, or several, `init` refuses.

## The test

`InitCommandTest`. Both of its tests failed without the fix.
