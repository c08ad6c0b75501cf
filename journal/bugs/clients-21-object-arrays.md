# Python's `append` stored the addresses of an object array

**Found by.** An independent tester (a model).

**How it showed.** `append_batch(DataFrame.values)` was acknowledged, and the records were 8-byte pointers.

**Cause.** Any buffer was copied, whatever its format.

**Fix.** `get_view`, which every buffer argument passes, refuses each pointer code of PEP 3118 and ctypes, also inside a
structure.

**Test.** `test_buffer_of_pointers_is_refused`.
