"""Conversion of objects with the buffer protocol."""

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


def get_view(data: Any) -> memoryview:
    """Return a view of `data`, or raise `TypeError` if it is not a buffer."""
    return memoryview(data)


def copy_bytes(data: Buffer) -> bytes:
    """Return immutable content, which native code can read without the GIL."""
    return data if type(data) is bytes else get_view(data).tobytes()
