# What an argument record's constructor threw was sent to the caller as text, and not logged

Kind: security. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e. It still showed at 9bd4e92.

## How it showed

An `IllegalStateException` became a 400 with its message, and a `Decline` the same in place of an ID.

## The cause

`Json` turned every failure to bind into a refusal with Jackson's text, which quotes the cause.

## The fix

What the type's own code throws is thrown on, and so is treated as if the procedure had thrown it.

## The test

`JsonTest.whatAConstructorThrowsIsNotTurnedIntoTextForTheSender`. It failed without the fix.

## What it cost

A constructor that refuses with `IllegalArgumentException` now gives `PROCEDURE_FAILED`. It must throw
`TidemarkException.badRequest` to be heard.
