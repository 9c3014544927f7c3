# `ledger import` opened wrong balances whenever its lists lacked a word or a shape

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0. The journal already admitted the totals, the titles and the posting keys.

## How it showed

Each of these was imported with exit code 0:

- Overdrawn accounts with a dash as their balance, and `75.00 DR` in a column beside it, opened with 0.
- A row of totals called `Razem` opened as an account.
- A scale in unlisted words, a column with over twelve posting keys, and `100.00 DR` in `details` were passed over.
- `001,250` opened as 1.25, and `€1,250.00` under `--minor-units` as 12.50.

## The cause

The import listed what is dangerous, and let all else pass. It also looked at no cell beside a balance of zero.

## The fix

The lists now say what is harmless: a few plain words in a title, and dates, IBANs and names in a column. The lists of scales are gone. `SumRows` finds totals by their sums.
An amount is ambiguous whatever zeros pad it, and one with decimals or a currency is not read as cents.

A plain copy of the balances was first kept as harmless. It is not, since a column of debits looks the same if all accounts are overdrawn.
A heading such as `name` is still believed unless its cells belie it, as the heading `balance` is. Only `--total` catches a sheet whose headings are false.

## The test

`ImportCommandTest` has the new columns and titles, `anOverdraftBesideNoMoneyStopsTheImport` and `aRowOfTotalsStopsTheImportWhateverItIsCalled`. `AmountsTest` has the amounts.

## What it cost

A title with a bank's name, a column of notes or of other amounts, and a bare account whose balance happens to be a sum now need `--ignore` or `--total`.
