# `export --at` failed on a survivor that lagged

Kind: broken promise. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** The majority was lost, and the survivor lacked the last commit that the administrator's commands had seen. A get at its watermark worked, and an export at that version timed out.

**Cause.** A node that is behind a client's head still answers requests that name a committed version. The list of such requests lacked pins, lists of tables, histories and digests.

**Fix.** It has them.

**Test.** `NamedVersionsTest` takes its cases from the protocol, so a new request cannot be forgotten.

**Cost.** None.
