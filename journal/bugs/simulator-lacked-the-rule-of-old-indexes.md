# The simulator's model lacked the rule for an index at an old version

Kind: test. State: fixed.

**Found by** `plant-bugs`, which said that seed 112 of `--readers` failed without any patch. A few commits later that seed had been dealt anew, and passed.

**How it showed.** `RIGHTS`: a grantee was refused an index, though the committed rule honoured its grant.

**Cause.** The product [also asks the index's rule of the version that is read](later-deployment-opens-old-rows.md), and the model did not. Any change could have brought such a seed into the fixed set.

**Fix.** The model now demands that refusal, so it also fails if the rows are shown.

**Test.** The build that had failed passes that seed with the new model. So did 1,500 seeds of a later build.

**Cost.** None.
