# An import accepted two kinds of malformed row

Both appeared in a test of the command with files as people type them, and both imports reported success.

- **An unclosed quote in an ignored last column dropped the following rows.** The CSV reader has no strict mode, and appends them to the field. A record of several lines
  must now close each quote at the end of a field. Refusing all such records would refuse addresses, and so would refusing a field with a line that resembles a row.
- **An unquoted `1,234.56` before an empty last column was paid as 1.00.** The additional field was empty, like that of a trailing delimiter. All rows must now have
  equally many fields beyond the header, unless the last column is required. A file in which every row has this error is indistinguishable from one with trailing delimiters,
  so it is refused as ambiguous if a number follows a required column.

A later test found three more. A quote after `, ` was text to the reader, so a quoted header name lost its column and a quoted reference got another hash; those spaces are now
removed first. A file that ended inside `"25` paid 25. And an option that only a repetition passed was stored nowhere, so another value later paid the row again; each option now has its own marker.

Removing those spaces first let two ditto marks (`, "`) join their rows into one field. Such a quote must now close on its own line.
