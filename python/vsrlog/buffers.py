"""Conversion of objects with the buffer protocol."""

from typing import TYPE_CHECKING, Any, TypeAlias

if TYPE_CHECKING:
    from typing_extensions import Buffer as _Buffer

    Buffer: TypeAlias = _Buffer
else:
    # `collections.abc.Buffer` needs Python 3.12.
    Buffer = Any


def copy_bytes(data: Buffer) -> bytes:
    """Return immutable content, which native code can read without the GIL."""
    return data if type(data) is bytes else memoryview(data).tobytes()
