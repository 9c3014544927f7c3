# A poller that was caught up got `TOO_OLD` for good when a period retired in which it had no row

Kind: promise. State: fixed.

## Who found it

A model testing the clients and the ledger at e81c006.

## How it showed

`ledger.payments`, `ended_holds`, `nettings` and `statement` refused a cursor that was half a second old, and
`tidemark ledger statement --follow` exited.

## The cause

An empty page gave its cursor back, so it stayed at the owner's last row until that had retired.

## The fix

A last page's cursor also names the newest seal: nothing lay between its place and that transaction. If the place has
retired, but nothing after the seal has, the listing goes on from the first row that is kept. The version must then have
that very seal in `sys.periods`, so a rollback or a restore cannot make it skip a row.

## The test

`QuietPollersTest`, for each listing and for grantees. Without the fix the pollers that are caught up fail.

## What it cost

A last page reads one more row, and a listing's cursor is 28 bytes longer. Earlier cursors still work. A cursor from a
Pending seal that was undone gets `UNAVAILABLE` if its place has retired, as one from an undone row does.

## Failed tries and wrong guesses

Moving the place itself up to the seal was dropped unbuilt. It loses the check of the last row, by which a node that lags
refuses a statement's cursor, whose sums would be ahead of its balances.
