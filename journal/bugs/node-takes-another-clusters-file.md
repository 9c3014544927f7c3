# A running node took the addresses in another cluster's `node.toml`, and nothing committed

Kind: crash or hang. State: fixed.

## Who found it

A model testing the operator's tools at a67a63e.

## How it showed

The files were copied from the wrong folder. Within seconds the nodes had lost each other, and clients were given the
other cluster's URLs.

## The cause

The reload compared only the members.

## The fix

`NodeConfig.withAddressesOf` refuses a file of another cluster, incarnation or node, and the node logs that it keeps its
settings.

## The test

`ConfigFileTest.aRunningNodeTakesAddressesOnlyFromAFileOfItsOwn`. It calls the new method, so it was not run on the
earlier code.
