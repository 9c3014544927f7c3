# Copying a new jar over a running node's gave `NoClassDefFoundError`

Kind: crash or hang. State: fixed.

## Who found it

A model that reviewed release 0.1.0 for a list of its known bugs.

## How it showed

Calls failed, with `/readyz` at 200.

## The cause

Classes were loaded from the listed file.

## The fix

0.2.0 copies each jar into the data folder under its hash, and loads only from there.

## The test

`JarLibraryTest.aVersionIsItsJarsHashAndOutlastsTheListedFile`. It was read against the report, and not run on 0.1.0.
