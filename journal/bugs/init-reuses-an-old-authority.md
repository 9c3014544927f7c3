# `init` in the folder of a stopped demo said "Created cluster", and kept the old ID, keys and certificates

Kind: promise. State: fixed.

## Who found it

A model testing the operator's tools at a67a63e. It still showed at 9bd4e92.

## How it showed

The nodes' certificates named the old hosts, and the next `demo` there overwrote the new cluster's files.

## The cause

`InitCommand` looked only for `cluster.json`, which a demo removes when it stops.

## The fix

It refuses if anything that it would make exists. Since that would block a second try after a mistake, an `init` that
fails removes what it made.

## The test

`SetUpIT.initTakesNothingOverFromAnEarlierCluster` and `anInitThatFailsLeavesNothingInTheWayOfTheNext`. Both failed
without the fix.

## What it cost

A node's folder can no longer be prepared before `init`.
