# `replace` rewrote every node's relative paths into paths of the administrator's machine, so the nodes next started empty

Kind: loss. State: fixed.

## Who found it

A model testing the operator's tools at a67a63e.

## How it showed

With `data = "../data"`, each `node.toml` got an absolute path. Running nodes did not mind. After the next stop of all,
two of three started on empty folders, and a Committed write was Invalid.

## The cause

`ConfigFile.read` resolved paths, and `write` made relative only those below the file's own folder. So an absolute path
inside that folder changed its meaning too, as did `applications`, `tls` and the archive's key. `member add`, `member
remove` and `init --from` shared the mistake.

## The fix

Whatever rewrites a file reads it with `readAsWritten`, and `write` leaves paths as it is given them. Only a new
cluster's own paths are made relative, by `ClusterFolder.portable`. `init --from` also no longer ignores `--memory` and
`--open-metrics`.

## The test

`MemberFilesTest` compares the file before and after for five spellings, and
`SetUpIT.aSuccessorKeepsPathsAsTheyWereWrittenAndTakesTheOptionsThatItIsGiven` covers `init --from`. Both failed without
the fix.

## What it cost

Nothing. Comments in `node.toml` are still lost when it is rewritten.

## Failed tries and wrong guesses

Remembering each resolved path's old spelling would have kept one reader. It gives no answer for a new member, whose
`../data` must count from its own folder.
