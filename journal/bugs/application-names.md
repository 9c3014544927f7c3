# An application's name could hide its events or bar its removal

Kind: promise. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

The events of applications named `receipts`, `history` and `scan` got other routes' errors. One named `Box Office` ran, and could not be removed.

## Cause

Only the removal checked a name, and the route for events was tried last.

## Fix

That route comes first, except for the five names with which the path has another meaning. `app deploy` refuses those for an application with events, and any invalid name. Whatever runs can be removed. Nodes check no names, since they must go on running what 0.3.0 accepted.

## Test

`HttpRoutesTest.anApplicationHasItsEventsUnlessThePathNamesATable`, `JarLibraryTest.aNameThatCannotWorkStillLoadsButCannotBeDeployed` and `RemovalTest`.

## Cost

An application with such a name can get a new version only by being listed in the configurations.
