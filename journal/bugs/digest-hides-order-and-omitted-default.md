# The digest hides an order and an omitted default

- **Symptom:** A replica with changed logic answered reads from an `IndexMap` in another order, or with an omitted default `true` instead of `false`, and no replica reported it.
- **Cause:** The digest of a state or a reply ignored the order of every map, and every empty field.
- **Fix:** It [decodes modified bytes](../comparing-two-releases.md#what-only-the-type-shows) to find those that the type distinguishes.
- **Test:** `zero_differs_from_an_omitted_default`, `order_of_an_index_map_counts` and `digest_of_a_checkpoint_covers_the_order_of_an_index_map`.
