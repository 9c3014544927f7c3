# What an import may pass over

**The problem.** An opening balance is for good, and `ledger import` opened an account that owed 500.00 with +500.00 when its sign stood in a column of its own. `DebitMarks` listed English, German and French marks and headings. It was widened several times, and [each time a tester found another code](bugs/import-misses-marks-of-a-debit.md). Dutch `Af`, Italian `Dare` and a posting key of 40 still passed, as did a title "In thousands".

| Option | Result |
| --- | --- |
| A longer list of marks | Tried several times. What the list lacks opens wrong balances, with exit 0 |
| Stop only at what looks as if it bore on a balance | Chosen for 0.3.0, and described next. [Its lists still let wrong balances through](bugs/import-trusts-what-it-does-not-know.md) |
| Stop at everything but a few harmless kinds | Built in f6607fc9. [Subtotals and marks in the details passed](bugs/import-opens-subtotals-and-debits.md) |
| **Require a control total, and guess nothing** | Chosen for 0.4.0 |

**Why no guess can work.** The rows 100, 200 and 300 may be three accounts, or two and their sum. The two sheets are the same bytes, so the answer has to come from outside the sheet.
A currency whose balances are all 0 needs its total too, since its overdrafts may stand in another column. So does a dry run, which must fail where the import would.

## The guesses of 0.3.0

**Columns go by their shape.** In every language, a column of signs or units has few different values. `UnusedColumn` stops at four or fewer, or at up to twelve if the column has twice as many cells. Empty cells and rows with no money do not count.

In a sheet of three rows every column has few values, and `Ann`, `Bob` cannot be told from `Avere`, `Dare`. So three kinds pass regardless: a heading that says who or where, dates and long numbers, and prose that never repeats under a heading for notes. Those lists fail safely, since what they lack costs one `--ignore`. One pattern of the old list stays, for a cell among free text that is nothing but `DR` or `overdrawn`.

**Titles go by their words,** since a title has no shape. `StatedUnits` knows scales in the main European languages, forms such as `'000`, `TEUR` and `k€`, cents, and a currency that is not the rows'. This list does not fail safely: a scale in other words passes for a plain title. Only a control total catches that, so the manual recommends one for every real import.

**A control total settles every doubt,** because a missed sign or scale changes the sum. It proves nothing if it is the sum of the same column. So the message asks for the total from the books, and does not print the file's.

**Numbers.** The old tests had 71 columns that mark a debit, and all still stop. A dry run of 500,000 rows with two unused columns took 9.2 s, and 11.7 s with 0.2.0 (one run each, on a shared machine). Of 73 variants of a small sheet, as spreadsheets and people save them, none was misread and 18 were refused with their cause.

**Cost.** Harmless columns such as `status`, `product`, or remarks that all say `checked`, now need `--ignore`. So does a column of signs that holds only credits.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [cli.md](../docs/cli.md), "Importing accounts":

- Nothing is guessed or rounded. `1,234` or `001,234` needs `--decimal point` or `--decimal comma`, and `kr.500` a space. A fraction of a cent, an exponent, a negative amount, an amount that spills into the next column, another currency's symbol, `GBp`, an account listed twice and one above the header are bad rows. So is an amount with decimals or a currency under `--minor-units`, and a row of totals: give an account that really has such a name in full, as `north/Total`. A new bank whose name resembles a known one stops the import, unless `--new-banks` is given.
