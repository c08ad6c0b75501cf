# Python stored numpy strings as UTF-32

**Found by.** An independent tester (a model).

**How it showed.** `append_batch(np.array(["abc"]))` stored 12 bytes, although a `str` is refused.

**Cause.** A numpy string is a buffer of code points.

**Fix.** `get_view` refuses the formats of text.

**Test.** `test_buffer_of_text_is_refused_like_a_string`.
