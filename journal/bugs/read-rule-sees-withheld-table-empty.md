# A read rule took a table that the node could not read for empty, so a deny list let everyone in

Kind: security. State: fixed.

## Found by

A model trying earlier leads on real nodes at a67a63e.

## How it showed

One node was restarted with a jar that gave the deny list another layout. A barred member then read the guarded rows
there. In 0.2.0 the log decides which jar runs, so that case passes. But a rule still failed open if it named another
application's table that the node withholds, or named a table with the wrong layout.

## Cause

Rules read the snapshot with their own `Table`, and never asked the catalog.

## Fix

Reads, feeds and client transactions give rules a `RuleReader`, which answers `UNAVAILABLE` for such a table. Procedures
already went through the catalog.

## Test

`ReadRulesTest`. Seen to fail without the fix. It goes through a client transaction; reads and feeds use the same class,
and have no test of their own for this.

## Cost

One look-up in the catalog for each read that a rule makes.
