# A grantee's cursor was refused for good once its grant was narrowed

Kind: promise. State: fixed.

**Found by** a model that tried to break the fixes to cursors, on a real node.

**How it showed.** A grantee followed a bank's payments, and the grant was narrowed to one account. If its last payment was from another, its cursor got `UNAVAILABLE` from then on.

**Cause.** Only pages that are sifted by account put the row's check into the cursor. Without that, resuming needs the row to be visible still.

**Fix.** Every cursor after a row has the check.

**Test.** `AccessTest.aCursorOutlivesTheNarrowingOfItsGrant`, seen to fail without the fix.

**Cost.** Cursors are two bytes longer. Earlier ones are still taken, and gain the check with their next record.
