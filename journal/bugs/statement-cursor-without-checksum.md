# A damaged statement cursor gave wrong totals

A cursor carries the running totals and the remaining ops, and programs may store its bytes. A test that overwrote eight of them got wrong totals in all later rows, or an
empty page, without an error.

The cursor now has a 64-bit checksum, and `continue_statement` fails with `DamagedCursor`. The test is `statement_cursor_with_any_changed_byte_is_refused`.
