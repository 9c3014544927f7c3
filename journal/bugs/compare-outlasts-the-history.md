# `compare` always failed if it took longer than the history's retention

Kind: crash or hang. State: fixed.

## Who found it

A model that reviewed release 0.1.0 for a list of its known bugs.

## How it showed

Beside writes, its one version left the history before the digests were done.

## The cause

It hashed the whole state at one version, and took no pin.

## The fix

0.2.0 compares parts of 32 MiB, and moves to a newer version every 10 s.

## The test

`StateTransferIT.backupAndCompareNeitherLeaveOutCommitsNorHangWhenAFollowerIsCutOff` compares beside writes, with one
second of history. It was read against the report, and not run on 0.1.0.
