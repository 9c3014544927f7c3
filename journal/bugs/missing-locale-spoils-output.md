# The command printed `?` for every letter beyond ASCII, if one locale was not installed

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients, at e81c006.

**How it showed.** With `LANG=C.UTF-8 LC_PAPER=de_DE.UTF-8`, as ssh forwards it from a desktop, a statement had `M?ller`, with exit 0.

**Cause.** The launcher asked `locale charmap`, which sets each category by itself, says UTF-8 and only warns. Java sets all at once, fails, and stays in the C locale.

**Fix.** The launcher no longer drops that warning, so it goes to `C.UTF-8` then too.

**Test.** `ArchiveIT.itPrintsAllLettersThoughOneLocaleIsNotInstalled`, seen to fail without the fix.

**Cost.** None.
