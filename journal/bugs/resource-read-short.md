# A jar's resource was read short, and a blocked payment settled

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.4.0.

## How it showed

A payment policy read its list of blocked payees into an array of `available()` bytes. The embedded store declined the
payment. A node got one byte of the list, and settled it. A single `read` got 41 of 201 lines.

A merged jar with `META-INF/LICENSE` twice was refused as damaged, and a node that listed it did not start.

## The cause

`JarInMemory` handed out a plain `InflaterInputStream`. That keeps the contract of `InputStream`, but the JDK's jars do
more, and an application's tests run on those. For a repeated name it compared each entry's checksum with the bytes of
the one entry that a look-up finds.

## The fix

The stream knows what is left, and fills the array in one read. A repeated name is looked up once.

## The test

`JarInMemoryTest` reads seven resources in 17 ways, through the JDK's loader and through ours, and compares. Without the
fix it also showed three differences that nobody had reported: the content type, `getContent`, and `connect` to a missing entry.

## What it cost

About 45 lines.

## Failed tries and wrong guesses

"Exactly as the JDK" has two limits. The JDK reads a compressed entry of over 64 KiB in parts, where ours reads it whole.
And its streams for stored and compressed entries disagree on a read of no bytes at the end.
