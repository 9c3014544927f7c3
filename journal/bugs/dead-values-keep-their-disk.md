# Dead values kept their disk if their keys were long, or if backups overlapped

Kind: space that never came back. State: fixed.

## Who found it

An independent tester (a model) found the first on a real node of release 0.5.0. A reviewer (a model) suspected the second from reading, and a test of the engine showed it.

## How it showed

60,000 rows with keys of 1,000 bytes and values of 600 blanks were all deleted, and all 58 MiB of their files stayed.

And while some view from an earlier flush was always open, as with backups that overlap, no file of values ever went.

## The cause

A file's dead share counted its frames and not its list of keys. Those frames stayed under the 4 MiB that are always allowed.

A file that an old reader held was never emptied, since its copy would only take more room. But it stayed listed, so the next reader held it too.

## The fix

The record of a file also counts its dead keys, and all decisions use its whole size. Release 0.5.0 ignores that number, and where it is missing the keys are taken to have died as the frames have.

A file with an old reader waits only while it is mostly alive, or the disk is nearly full. A wholly dead one never waits.

The rule for too many small files no longer keeps the rule for dead ones from running in the same round.

| Other option | Why not |
| --- | --- |
| Always share the keys out by the frames | A few live values of a megabyte hide any number of dead keys |
| Ignore old readers altogether | One long backup would then copy every waning file, of which three quarters may be alive, and free nothing until it ends |

## The test

`ValueFilesTest.deletedRowsGiveBackTheSpaceOfTheirKeysEvenBesideLiveValues` and `deadValuesGoThoughSomeViewIsAlwaysOpen`.

## What it cost

During a long backup, copies may take as much disk again as the dead values do.
