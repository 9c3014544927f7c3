# One program could open an embedded store twice, and so ruin it

Kind: loss. State: fixed.

**Found by** a model testing storage at a67a63e.

**How it showed.** The folder was opened under two spellings. Six commits returned, and the store could then not be opened.

**Cause.** Within a process, RocksDB's lock goes by the path's text.

**Fix.** The store locks `tidemark.lock`, which Java knows by the file.

**Test.** `StoreFolderTest.aFolderThatIsOpenIsRefusedUnderAnyName`, which fails at 9bd4e92.

**Cost.** A new, empty file.
