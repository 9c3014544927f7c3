"""Reads the beginning of a backup, in the format that docs/internals/formats.md gives."""

from io import BytesIO

from verify.record import Json, TxId, encode

# The counters come first, so this holds the accounts' balances unless the ledger is large.
BYTES_READ = 2 << 20
FRAME_HEADER = 8
MAGIC = b"tidemark-backup"


def as_read(beginning: bytes, keys: list[list[str]]) -> tuple[list[list[str]], Json]:
    """Those of the keys that it has, and the reply that a read of them would give."""
    header = BytesIO(beginning[FRAME_HEADER + len(MAGIC) + 1 :])
    _sized(header)  # The cluster's ID.
    found, values = [], []
    for table, key in keys:
        name = f"{table}\0{key}".encode()
        if 0 <= (start := beginning.find(name)) < len(beginning) - 200:
            row = BytesIO(beginning[start + len(name) :])
            version, value = _version(row), encode(_sized(row).decode("latin-1"))
            found.append([table, key])
            values.append({"found": True, "version": version, "value": value})
    return found, {"values": values, "as_of": _version(header), "committed": True}


def _version(stream: BytesIO) -> str:
    return str(TxId(_varint(stream), _varint(stream)))


def _sized(stream: BytesIO) -> bytes:
    return stream.read(_varint(stream))


def _varint(stream: BytesIO) -> int:
    (byte,) = stream.read(1)
    return byte if byte < 0x80 else byte & 0x7F | _varint(stream) << 7
