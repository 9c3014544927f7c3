# Every local user could read a node's data folder

Kind: security. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. A node creates it for its owner only. One made by 0.1.0 needs `chmod 700`.

## The test

`DataFolderTest.onlyItsOwnerCanEnterAFolderThatANodeCreates`. It was read against the report, and passes. It was not run
on 0.1.0.
