# bindings-1: Python misreads the bytes of full transfers

- **Found by:** an independent tester (a model).
- **Symptom:** The bytes of four transfers of 112 bytes executed as seven of 64, so a hold lost its timeout and its reference.
- **Cause:** The layout came from `itemsize`, which plain bytes lack. `assign_transfer_ids` had the same mistake.
- **Fix:** Both functions take `layout`. Without it, they refuse plain bytes whose size is a multiple of 112.
- **Rejected:** Deciding by the content, because a malformed full transfer can be a valid plain one, and a buffer without ids has no content to decide
  by. Requiring `layout` for all plain bytes would break more programs.
- **Test:** `test_plain_bytes_that_fit_both_layouts_need_a_layout`, and the reproduction `bindings-1`.
- **Cost:** A program that passes a multiple of seven plain transfers as bytes must add `layout`.
