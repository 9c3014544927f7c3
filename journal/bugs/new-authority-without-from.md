# `init --new-authority` was accepted without `--from`

Kind: promise. State: fixed.

**Found by** a tester, a model, as a lead.

**How it showed.** It made an unrelated cluster, with another ID and no key to the old archive, and said nothing.

**Cause.** The option was only looked at beside `--from`.

**Fix.** It is refused, before anything is written.

**Test.** `InitCommandTest.aNewAuthorityWithoutTheOldFolderIsRefused`.

**Cost.** None.
