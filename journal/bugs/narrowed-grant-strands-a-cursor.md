# A grantee's cursor is refused for good once its grant is narrowed

Kind: promise. State: open.

**Found by** a model that tried to break the fixes to cursors, on a real node.

**How it shows.** A grantee follows a bank's payments, and the grant is narrowed to one account. If its last payment was from another, its cursor gets `UNAVAILABLE` from then on.

**Cause.** Only pages that are sifted by account put the row's check into the cursor. Without that, resuming needs the row to be visible still.

**What a fix needs.** The same check in a whole bank's cursors. It was not tried.

**Test.** None yet.
