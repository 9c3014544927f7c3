"""Reduces signed heads and receipts to what they claim, which keeps the record small."""

import base64
import hashlib

from verify.record import Json

SALT_BYTES = 16


def head_claims(note: str) -> Json:
    origin, size, root, committed = note.split("\n")[:4]
    return {"origin": origin, "size": int(size), "root": root, "at": committed.split(" ")[1]}


def receipt_claims(receipt: Json) -> Json:
    """The head, and for each row its transaction, its index and the root that its path reaches."""
    rows, head = [], ""
    for proof in receipt["proofs"]:
        lines, head = proof.split("\n\n", 1)
        _, extra, index, *path = (line.split(" ")[-1] for line in lines.split("\n"))
        salted = base64.b64decode(extra)
        row = salted[SALT_BYTES:]
        leaf = _sha256(b"\0" + salted)
        hashes = list(map(base64.b64decode, path))
        root = base64.b64encode(_climb(leaf, int(index), head_claims(head)["size"], hashes))
        rows.append({"of": _txid(row), "index": int(index), "reaches": root.decode()})
    return head_claims(head) | {"rows": rows, "voters": head.count("— tidemark/voter/")}


def _txid(row: bytes) -> str:
    rest = row.split(b"\0", 1)[1]
    key_end = 12 + int.from_bytes(rest[8:12], "big")
    term, seqno = rest[:8], rest[key_end - 10 : key_end - 2]
    return f"{int.from_bytes(term, 'big')}.{int.from_bytes(seqno, 'big')}"


def _climb(leaf: bytes, index: int, size: int, path: list[bytes]) -> bytes:
    if size <= 1 or not path:
        return leaf if (index, size, path) == (0, 1, []) else b""
    split = 1 << ((size - 1).bit_length() - 1)
    if index < split:
        return _sha256(b"\1" + _climb(leaf, index, split, path[:-1]) + path[-1])
    return _sha256(b"\1" + path[-1] + _climb(leaf, index - split, size - split, path[:-1]))


def _sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()
