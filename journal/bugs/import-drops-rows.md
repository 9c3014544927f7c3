# `ledger import` dropped accounts that stood above the header, or between two ditto marks

Kind: wrong answer. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e. It still showed at 9bd4e92.

## How it showed

A sheet that was sorted with its header gave "2 opened" of 4. A lone `"` in two rows made them one, sometimes with the
second's balance.

## The cause

Any 99 lines passed for titles, and CSV allows a quoted cell to span lines.

## The fix

A title, or a later line of a quoted cell, that has an account's name, a currency and a balance is a bad row.

## The test

`AccountSheetTest.anAccountAboveTheHeaderIsNoTitle` and `twoDittoMarksDoNotSwallowARow`. Both failed without the fix.
