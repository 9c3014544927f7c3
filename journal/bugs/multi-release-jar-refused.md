# A sound multi-release library was refused as cut short

Kind: promise. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A library had a class under `META-INF/versions/26`, which Java 25 ignores. The deployment said that it was not a jar.

## Cause

`Jar` parsed every class file in it.

## Fix

It reads only the classes that this Java would load. If one of those is unreadable, the message says that.

## Test

`JarLibraryTest.aClassForALaterJavaIsIgnoredAsJavaIgnoresIt`.

## Cost

None.
