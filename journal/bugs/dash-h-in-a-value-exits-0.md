# `put` and `delete` exited 0 and wrote nothing if a key or a value started with `-h`

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** `put t k -h7Qx_2b` printed the usage. It still did at 9bd4e92.

**Cause.** Short options could be clustered, so the word was `-h` and a rest, and a request for help excuses every other mistake.

**Fix.** Options are not clustered. `-h` or `--help` beside a verb's arguments exits 2 and says to put `--` first, as the value
may be exactly `-h`.

**Test.** `MainTest.aKeyOrAValueThatLooksLikeARequestForHelpIsAMistake`, seen to fail.

**Cost.** `tidemark put t --help` still prints the usage, but on standard error and with exit code 2.
