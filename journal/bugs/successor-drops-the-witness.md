# `init --from` dropped a node's own `witness` setting

Kind: promise. State: fixed.

## Who found it

A model testing the operator's tools, as a lead from reading the code.

## How it showed

With no regions given, the successor is to keep the settings, and it had the default.

## The cause

The setting was not copied.

## The fix

It is, unless it lies in the old cluster's folder.

## The test

`InitCommandTest.aSuccessorOnTheSameMachinesKeepsTheirWitnessFolders`. It failed without the fix.
