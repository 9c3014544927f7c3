# `ledger import` refuses a good file with a column such as `branch_cd`

Kind: promise. State: open.

**Found by** a model that tried to break the import's fixes, on a real node.

**How it shows.** The column is said to mark the balance as a debit, and nothing is imported.

**Cause.** The fix in 6633397. It finds `cd`, `sign` or `debit` anywhere in a heading, and takes every unknown mark under it for a debit. That fix stays, as the bug before it opened debits as credits.

**What a fix needs.** Unknown marks count only where the whole heading names a sign. It was not tried.

**Test.** None yet.
