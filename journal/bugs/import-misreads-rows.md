# An import paid amounts that its file did not state

Each case appeared in a test of the command against three replicas.

| Input | Effect | Now |
|---|---|---|
| The output of `export --csv` | `result` and `flags` were ignored, so a declined transfer was paid, and a hold and its post were both paid. | Such a row is refused. So is an exported account with `controls`, which lost its freeze. |
| A file that ends inside an amount, before an ignored column | 25 was paid instead of 2,500, and the whole file then paid 2,500 too. | A row without a line end needs all fields. If the amount is the last column, the truncation is undetectable. |
| An unquoted `1,234.56` under a header with a trailing delimiter | 1.00 was paid. | Trailing delimiters of the header add no columns. |
| An unclosed quote in the header | No row was imported, with exit code 0. | It is refused. |
| A repetition with another `--decimals`, `--decimal-mark` or `--date-order` | The rows had other values, and were paid again. | The account of each attempt stores the options in its `code`, and other values are refused. An id from a row's text would instead pay twice after a spreadsheet has reformatted the file. |
| A reference in quotes after a space, or with a no-break space | It had another hash than in a clean file. | Both are normalized. |
