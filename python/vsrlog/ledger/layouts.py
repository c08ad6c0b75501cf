"""The ledger's records in buffers. Each `_DTYPE` is an argument for `numpy.dtype`.

numpy has no 128-bit integers, so such a field is two: `_low` and `_high`. With one array field of
two items, assigning a number would silently set both halves.
"""

import functools
import re
from collections.abc import Iterable
from typing import Any, TypeAlias

from .. import _native
from ..buffers import Buffer, get_view

Layout: TypeAlias = list[tuple[str, str]]


def _split_fields(*names: str) -> Layout:
    return [(f"{name}_{half}", "<u8") for name in names for half in ("low", "high")]


_COMMON_FIELDS: Layout = [("ledger", "<u4"), ("code", "<u2"), ("flags", "<u2")]

ID_DTYPE: Layout = _split_fields("id")
ACCOUNT_DTYPE: Layout = [*ID_DTYPE, *_COMMON_FIELDS, ("user_data", "<u8")]
TRANSFER_DTYPE: Layout = [
    *_split_fields("id", "debit_account_id", "credit_account_id"),
    ("amount", "<u8"),
    *_COMMON_FIELDS,
]
_OPTIONAL_FIELDS: Layout = [
    *_split_fields("pending_id", "reference"),
    ("user_data", "<u8"),
    ("timeout_s", "<u4"),
    ("value_date", "<u4"),
]
FULL_TRANSFER_DTYPE: Layout = [*TRANSFER_DTYPE, *_OPTIONAL_FIELDS]
ACCOUNT_STATE_DTYPE: Layout = [
    *ACCOUNT_DTYPE,
    *_split_fields("debits", "credits", "debits_pending", "credits_pending"),
    ("overdraft_limit", "<u8"),
    ("version", "<u4"),
    ("control_flags", "<u4"),
]
TRANSFER_STATE_DTYPE: Layout = [
    *TRANSFER_DTYPE,
    ("op", "<u8"),
    ("timestamp_ns", "<u8"),
    ("item_index", "<u4"),
    ("presence", "<u1"),
    ("result", "<u1"),
    ("lost_fields", "<u1"),
    ("reserved", "V9"),
    *_OPTIONAL_FIELDS,
    *[(f"{name}_amount", "<u8") for name in ("posted", "held", "released")],
]

_PLAIN_TRANSFER_SIZE, _FULL_TRANSFER_SIZE = 64, 112

# The little-endian unsigned types in a buffer's format string. "L" has 4 bytes after "<" or "=".
_TYPES = {"B": "<u1", "H": "<u2", "I": "<u4", "L": "<u8", "Q": "<u8"}


@functools.lru_cache(maxsize=32)
def _parse_format(text: str) -> tuple[Layout, int]:
    """Return the fields of a structure's format, and the sum of their sizes."""
    fields = re.findall(r"[<=@]?([^:]+):([^:]+):", text.removeprefix("T{"))
    layout = [(name, _TYPES.get(code, "unsupported0")) for code, name in fields]
    return layout, sum(int(type_name[-1]) for _, type_name in layout)


def _check_layout(view: memoryview, layout: Layout) -> None:
    """Refuse typed buffers of other records, whose bytes could pass for valid ones."""
    if view.format != "B" and _parse_format(view.format) != (layout, view.itemsize):
        raise TypeError(
            f"the buffer has the format {view.format!r} with {view.itemsize} bytes per item, "
            f"expected bytes or the numpy dtype {layout}"
        )


def copy_batch(batch: Iterable[Any] | Buffer, layout: Layout) -> bytes | list[Any]:
    """Return the content of a buffer of `layout`, or else the items of an iterable."""
    if isinstance(batch, list):
        return batch
    try:
        view = get_view(batch)
    except TypeError:
        return list(batch)  # type: ignore[arg-type]
    _check_layout(view, layout)
    return view.tobytes()


def select_transfer_layout(batch: Iterable[Any] | Buffer, layout: Layout | None) -> Layout:
    """Return `layout`, or else the layout of `batch`. Refuse plain bytes that fit both layouts."""
    if layout is not None:
        for known_layout in (TRANSFER_DTYPE, FULL_TRANSFER_DTYPE):
            if layout == known_layout:
                return known_layout
        raise ValueError(f"layout is {layout!r}, expected TRANSFER_DTYPE or FULL_TRANSFER_DTYPE")
    try:
        view = get_view(batch)
    except TypeError:
        return TRANSFER_DTYPE
    if view.itemsize == 1 and view.nbytes and view.nbytes % _FULL_TRANSFER_SIZE == 0:
        raise ValueError(
            f"the buffer has {view.nbytes} plain bytes, which can be transfers with optional "
            "fields; pass layout=TRANSFER_DTYPE or layout=FULL_TRANSFER_DTYPE"
        )
    return FULL_TRANSFER_DTYPE if view.itemsize == _FULL_TRANSFER_SIZE else TRANSFER_DTYPE


def assign_transfer_ids(transfers: Buffer, *, layout: Layout | None = None) -> None:
    """Write a new id into each transfer of a writable, contiguous buffer.

    For plain bytes, pass `TRANSFER_DTYPE` or `FULL_TRANSFER_DTYPE` as `layout`.
    """
    view = get_view(transfers)
    layout = select_transfer_layout(view, layout)
    _check_layout(view, layout)
    size = _FULL_TRANSFER_SIZE if layout is FULL_TRANSFER_DTYPE else _PLAIN_TRANSFER_SIZE
    if view.nbytes % size:
        raise ValueError(f"the buffer has {view.nbytes} bytes, expected a multiple of {size}")
    if view.nbytes:
        words = view.cast("B").cast("Q")
        ids = memoryview(_native.generate_transfer_ids(view.nbytes // size)).cast("Q")
        words[0 :: size // 8], words[1 :: size // 8] = ids[0::2], ids[1::2]
