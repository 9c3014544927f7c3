# Changing the number of nodes took a backup and a restore, which lost what committed in between

Kind: loss. State: fixed.

## Who found it

A model reading the manual of 0.1.0. Another then left 2,372 of 3,313 payments behind that way.

## The fix

0.2.0 had mended it before this was checked. `tidemark member` adds and removes nodes of a running cluster, and no page
advises a restore for that.

## The test

`MembersIT.oneNodeBecomesThreeAndThenLeavesThoughItLeads`. It was read against the report, and passes. It was not run on
0.1.0.
