# The ledger's keys

**Decided:** A transfer is four bounded adds and one new row, and reads nothing.
**Still holds:** Yes, but for the time in a payment's key, which was not commit order.
**Superseded by:** In part, [the operator's day](operators-day.md).

Four writes in five are payments. Each key that one writes goes to seven disks, and each key that it reads is a possible disk read and a possible lost race. The layout (7157538) therefore aims at a transfer that reads nothing. The alternatives below were counted, not built.

A transfer between banks is four adds (two available amounts, two positions), one payment row and the store's row for the request ID. The reference traffic, whose messages average 310 B, replicates 539 B a transaction before compression (`bench steady` at 9ae95fb).

| Need | Obvious way | Its cost | Chosen |
| --- | --- | --- | --- |
| Funds | A balance and a held amount | Two bounds do not protect their difference, so one must be read | Store the available amount, and bound that |
| Currency and existence | Read both accounts | Two reads of 1.3 KB records, which are mostly cold | The currency is in the balance's key, and the add requires the key |
| No overflow | Bound each credit | A release could then be declined, leaving money stuck in a hold | Bound each currency's supply when accounts open. No part of it can then overflow |
| A new payment key | The request ID, checked to be absent | A read; without it, an ID reused after its retention overwrites a payment | The time, then the request ID |
| The payee reads the payment | An index by payee | One more key for each payment | Both banks are in the key, where the read rule sees them |
| A hold's payee exists | Read its balance | Loses races to the payee's payments | Add zero to it |
| A netting's record | One row | Shows each bank the others' legs, and can pass the value limit | One row for each bank |
| A transfer's result | The payment's key | Stored and replicated again with the request ID | None |

The price: a payment is found by its two banks and its time, not by request ID alone. A bank lists incoming payments payer by payer, or follows the feed. The wrong currency and a missing account give the same decline.

The time in the key has a second use. A request that took effect twice would leave two rows rather than overwrite one.

## Checking without memory

Totals cannot show a payment made twice within one bank. Comparing each balance with its payments can, but a map of 300 million accounts does not fit. `Books` instead keeps, for each bank, the sum of a hash of each account's name times the part of its balance that no record explains. One wrong account always shows, as the hash is odd; several cancel only by chance.

## Importing

Of 65 variants of one sample file (delimiters, encodings, titles, number formats, damage), 49 gave the sample's count and totals, one with only a header gave none, and 15 were refused. One refusal is of an ordinary form, and is deliberate: a spreadsheet that shows `1.23E+15` has already dropped digits.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [ledger.md](../docs/ledger.md), "The ledger":

- Where leaving one out of a write means "all", "no limit" or "clear it", `null` is refused, since JavaScript sends NaN so. That is a capture's `amount`, a hold's `expires_at_ms` and `controller`, a grant's `account`, `if_revision`, and the arguments of `policy` and `cutoff`. Elsewhere `null` counts as left out.

From [ledger.md](../docs/ledger.md), "Tables":

- Counters are 8 bytes, big-endian. Other values start with a format byte: 4 if they have a reference, else 2 in records and pages, 3 in a hold with a controller, and otherwise 1. `Tables.decode` and `tidemark scan` read them.
- Rows of 0.1.0 have format 1. In place of the place, their keys have the time (6 bytes), the sender unless it is the first bank, a slash and the request ID.

From [ledger.md](../docs/ledger.md), "What an audit proves":

- `ledger audit --full` compares 64-bit weighted sums, so it names no account.
