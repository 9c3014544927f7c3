# DuckDB misread an export, and two references shared a cell

Kind: wrong answer. State: fixed.

**Who found it.** Two independent testers (models), on real nodes of release 0.5.0.

**How it showed.** After 21,000 plain payments, DuckDB read the message `invoice "17"` with its CSV quotes, and refused a file that had `rent, May` there.
`INV 17;-3%` and `INV 17;'-3%` got one cell, and so did a line feed and the four letters `\x0a`.

**The cause.** A cell was quoted only where it had to be, and DuckDB decides by the first 20,480 rows whether a file has quotes. The guards for spreadsheets added an apostrophe or a backslash, and escaped none that was there.

**The fix.** The message and the reference are always quoted. There is one escape, `\xNN`, which now also stands for a semicolon before a formula and for a backslash that would read as an escape. Both the statement and the export write their rows through `SpreadsheetText`.

Quoting all text is one setting of the library, but it would have broken the manual's recipes with `cut`. Quoting only the header was enough for DuckDB, but rests on another habit of its sniffer.

**The test.** `StatementPrinterTest.everyShortTextCanBeHadBackFromItsCell` and `anIdentifierThatASpreadsheetWouldConvertGetsAnApostrophe`.

**What it cost.** An old cycle's export no longer has the bytes that 0.5.0 gave.
