# `compare --timeout 5` hung for hours if a node answered but was behind

Kind: crash or hang. State: fixed.

## Who found it

A model that reviewed release 0.1.0 for a list of its known bugs.

## How it showed

It printed nothing.

## The cause

The one request for a node's whole digest had a limit of six hours.

## The fix

In 0.2.0 each part is an ordinary request, and a node that misses the timeout is named and left out.

## The test

The end of `StateTransferIT.backupAndCompareNeitherLeaveOutCommitsNorHangWhenAFollowerIsCutOff`. It was read against the
report, and not run on 0.1.0.
