# The index of an archived history could fill the disks

A segment of the history has the highest stamp so far, and only a prefix of the segments is released. The runs that index an earlier release's history therefore stay on every disk
until the id window has passed the transfers before them, although the transfers that they describe are archived. The changelog had promised that archive space suffices. With
59 million transfers and a budget of 48 MiB, `index-history` raised the local history to 291 MiB, and left 10 of 330 MiB on one disk. It checked no disk, and a replica checked only its own.

Both now check every replica that answers before each span, and shorten the span to fit. The limit of 10% had also stopped the indexing of a few kilobytes on a disk with 20 GB
free, so the size of the history plus 1 GiB now suffices too. Releasing those segments early would need an inventory of evicted ranges instead of a prefix, and was not built.

The test is `history_is_indexed_only_while_each_disk_has_space`.
