# For a grantee of single accounts, the cursor of an empty page missed payments or replayed all of them

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at b58e6aa.

## How it showed

With `since_ms` 2 s ahead, the next payment was never listed. After the grant was widened to the bank, the cursor gave
every payment since the beginning.

## The cause

To hide where other accounts' rows lie, the cursor held only the time. A listing of the whole bank took that for a key.

## The fix

It holds the time, and the place after the last row that the grantee could see. A later row is listed whatever its date
if the account's grant is older than it. Rows that a newer grant shows are listed from the time on.

## The test

`AccessTest.theEmptyPageOfOneAccountsGranteeIsFollowedByAllThatCommitsLater` and
`aWiderGrantDoesNotReplayWhatWasPaidBeforeAnEmptyPage`. Both failed without the fix.

## What it cost

An empty first page also searches backwards, through at most 10,000 rows.
