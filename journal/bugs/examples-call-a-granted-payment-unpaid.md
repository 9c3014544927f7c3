# The examples called a payment under a grant unpaid

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on release 0.5.0.

## How it showed

North paid from an account that South had granted to it. `pay.py` and `pay.mjs` made each payment once, and then said "paid 0 times" of each. A clerk might have paid again.

The two also could not read each other's books, and `pay.py` sent a file's byte order mark as part of its first call.

## The cause

A request ID is unique only for its sender, so the programs count events by sender. They took the account's bank for that.

One wrote its balance as a number, and the other as a string. Python's JSON reader skips a byte order mark in bytes, so the line passed the check and was sent as it came.

## The fix

They learn their own name from the event of a transaction that the ledger has named in a result. Counting by request ID alone would take the grantor's payment under the same ID for a second one, and an option for the name could be given wrongly.

Both write the balance as a string, and read either form without rounding. `pay.py` drops the mark, and decodes each line strictly.

## The tests

`examples/gateway/test_both.py` runs both programs against a stand-in for the gateway.

## What it cost

A run in which every transfer is declined does not learn its name, and so checks only the balance.
