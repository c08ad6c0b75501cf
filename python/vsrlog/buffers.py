"""Conversion of objects with the buffer protocol."""

import re
from typing import TYPE_CHECKING, Any, Protocol, TypeAlias

if TYPE_CHECKING:
    from typing_extensions import Buffer as _Buffer

    class _Array(Protocol):
        """Before Python 3.12, numpy's stubs do not declare the buffer protocol."""

        @property
        def __array_interface__(self) -> Any: ...

    Buffer: TypeAlias = _Buffer | _Array
else:
    # `collections.abc.Buffer` needs Python 3.12.
    Buffer = Any

# The syntax of a buffer's format is that of PEP 3118. ctypes adds `z` and `Z` for strings, whereas
# `Z` before a float's code is a complex number.
_FIELD_NAME = re.compile(r":[^:]*:")
_POINTER_CODE = re.compile(r"[OPXz&]|Z(?![efdg])")


def get_view(data: Any) -> memoryview:
    """Return a view of `data`, or raise `TypeError` if it is not a buffer of values."""
    view = memoryview(data)
    if view.format == "B":
        return view
    codes = _FIELD_NAME.sub(" ", view.format)
    if "u" in codes or "w" in codes:
        raise TypeError(f"the buffer has the format {view.format!r}, which holds text; encode it")
    if _POINTER_CODE.search(codes):
        raise TypeError(
            f"the buffer has the format {view.format!r}, which holds pointers instead of values; "
            "convert its items to bytes or to a fixed-size type"
        )
    return view


def copy_bytes(data: Buffer) -> bytes:
    """Return immutable content, which native code can read without the GIL."""
    return data if type(data) is bytes else get_view(data).tobytes()
