# The upgrade hid a plain table whose name the ledger had taken

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at 0b9e599.

**How it showed.** Rows that were committed under 0.1.0 to `l.credit`, `l.cycle`, `l.cycle-last`, `l.fu`, `l.he`, `l.hl` or `l.po-closed` could not be read by any means after the upgrade.

**Cause.** 0.1.0 reserved only `sys.*`, so these were plain tables. The ledger now declares them with other layouts, whose keys lie elsewhere. A jar is refused for that, but nothing checks a built-in application.

**Fix.** `sys.plain.NAME` reads the rows that a name has as a plain table. The list of tables shows it where a built-in table hides such rows, so `export` takes them too. Like all of `sys.*`,
only admins and auditors read it, and nobody writes it. No stored byte changes.

**Test.** `LeftoversIT.aPlainTableWhoseNameTheLedgerTookIsListedAndReadUnderAnother`, on a backup that 0.1.0 wrote, seen to fail.

**Cost.** The old name is the ledger's, and a read there does not find these rows. An admin must copy them to a table of another name, and the program must use that. The old rows cannot be deleted.

**What else was weighed.** Refusing to start would let any member block the upgrade. Renaming the ledger's tables would hide what later commits have stored in them. Showing the old rows under the old name would let a member forge its credit.
