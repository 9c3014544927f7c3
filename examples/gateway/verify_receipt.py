"""Verifies a receipt against a pinned policy, with no cluster, and prints what it proves.

It follows RFC 9162 and C2SP's tlog-proof, tlog-cosignature and tlog-policy. Beyond Python's
standard library it needs only Ed25519, from the package `cryptography`.
"""

import argparse
import base64
import hashlib
import io
import json
import sys
import uuid
from pathlib import Path
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

Json = dict[str, Any]
SALT_BYTES = 16


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise ValueError(otherwise)


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def decode(text: str) -> bytes:
    return base64.b64decode(text, validate=True)


def root_of(leaf: bytes, index: int, size: int, path: list[bytes]) -> bytes:
    """The root that an inclusion proof leads to."""
    require(0 <= index < size and (size == 1) == (not path), "the path does not fit the tree")
    if size == 1:
        return sha256(b"\0" + leaf)
    split = 1 << ((size - 1).bit_length() - 1)
    if index < split:
        return sha256(b"\1" + root_of(leaf, index, split, path[:-1]) + path[-1])
    return sha256(b"\1" + path[-1] + root_of(leaf, index - split, size - split, path[:-1]))


def has_signed(verifier_key: str, head: str) -> bool:
    """Whether the head has this key's line. One that does not match raises InvalidSignature."""
    name, key_id, typed_key = verifier_key.split("+", 2)
    text, signatures = head.split("\n\n")
    for line in signatures.splitlines():
        _, signer, value = line.split(" ")
        signature = decode(value)
        if signer == name and signature[:4].hex() == key_id:
            is_cosignature = decode(typed_key)[0] == 4
            time = int.from_bytes(signature[4:-64], "big")
            header = f"cosignature/v1\ntime {time}\n" if is_cosignature else ""
            key = Ed25519PublicKey.from_public_bytes(decode(typed_key)[1:])
            key.verify(signature[-64:], f"{header}{text}\n".encode())
            return True
    return False


def require_signed(head: str, policy: str) -> None:
    origin = head.split("\n")[0]
    has_log = has_quorum = False
    signed: dict[str, bool] = {}
    for line in policy.splitlines():
        match line.split():
            case ["log", key]:
                has_log |= key.startswith(origin + "+") and has_signed(key, head)
            case ["witness", name, key]:
                signed[name] = has_signed(key, head)
            case ["group", name, needed, *members]:
                signed[name] = sum(signed[member] for member in members) >= int(needed)
            case ["quorum", name]:
                has_quorum = signed[name]
    require(has_log, f"the policy has no key that signed for {origin!r}")
    require(has_quorum, "too few of the policy's voters or notaries have signed")


def read_row(encoded: bytes, seqno: int | None = None) -> Json:
    table, rest = encoded.split(b"\0", 1)
    term, key_length = int.from_bytes(rest[:8], "big"), int.from_bytes(rest[8:12], "big")
    key, value = rest[12 : 12 + key_length], io.BytesIO(rest[12 + key_length :])
    if table == b"sys.restated":
        held_at = {"restated_at_ms": read_number(value)}
        original = int.from_bytes(value.read(8), "big")
        return read_row(value.read(), original) | held_at
    row = {"txid": f"{term}.{seqno or int.from_bytes(key[-10:-2], 'big')}", "table": table.decode()}
    row["key"] = key.hex()
    if table in RECORDS and (form := value.read(1)) in (b"\2", b"\4"):
        banks = [bank.decode() for bank in key.split(b"\xff")[0].split(b"/")]
        row |= read_origin(banks[0], value)
        if form == b"\4":
            row["reference"] = read_name(value)
        return row | RECORDS[table](banks, value)
    return row | {"value": value.getvalue().hex()}


def read_origin(bank: str, value: io.BytesIO) -> Json:
    origin = {"at_ms": read_number(value), "sender": read_name(value) or bank}
    packed = value.read(value.read(1)[0])
    if packed[0] == 0:
        return origin | {"request_id": str(uuid.UUID(bytes=packed[1:]))}
    try:
        return origin | {"request_id": packed[1:].decode()}
    except UnicodeDecodeError:
        return origin | {"request_id_base64": base64.b64encode(packed[1:]).decode()}


def read_payment(banks: list[str], value: io.BytesIO) -> Json:
    return {
        "from": f"{banks[0]}/{read_name(value)}",
        "to": f"{banks[1]}/{read_name(value)}",
        "amount": read_number(value),
        "currency": read_name(value),
        "hold": read_name(value),
        "message": value.read().decode(),
    }


def read_netting(banks: list[str], value: io.BytesIO) -> Json:
    return {
        "currency": read_name(value),
        "legs": [
            {"account": f"{banks[0]}/{read_name(value)}", "amount": read_number(value)}
            for _ in range(read_number(value))
        ],
        "message": value.read().decode(),
    }


def read_funding(banks: list[str], value: io.BytesIO) -> Json:
    """An amount of zero marks an opening, whose balance follows."""
    account, amount = f"{banks[0]}/{read_name(value)}", read_number(value)
    return {
        "account": account,
        "opening": amount == 0,
        "amount": amount or read_number(value),
        "currency": read_name(value),
        "reference": value.read().decode(),
    }


RECORDS = {b"l.pa": read_payment, b"l.ne": read_netting, b"l.fu": read_funding}


def read_name(value: io.BytesIO) -> str:
    return value.read(value.read(1)[0]).decode()


def read_number(value: io.BytesIO) -> int:
    """A zigzag varint."""
    zigzag = shift = 0
    while (octet := value.read(1)[0]) >= 0x80:
        zigzag |= (octet & 0x7F) << shift
        shift += 7
    zigzag |= octet << shift
    return (zigzag >> 1) ^ -(zigzag & 1)


def verify(proof: str, policy: str) -> Json:
    """The row that one proof proves."""
    lines, head = proof.split("\n\n", 1)
    version, extra, index, *path = lines.split("\n")
    require(version == "c2sp.org/tlog-proof@v1", "it is not a tlog-proof")
    require_signed(head, policy)
    salted = decode(extra.removeprefix("extra "))
    _, size, root = head.split("\n")[:3]
    hashes = [decode(line) for line in path]
    require(all(len(each) == 32 for each in hashes), "its path is damaged")
    reached = root_of(salted, int(index.removeprefix("index ")), int(size), hashes)
    require(reached == decode(root), "its row is not in the signed tree")
    return read_row(salted[SALT_BYTES:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("receipt", type=Path, help="what GET /v1/receipts/TXID gave")
    parser.add_argument("policy", type=Path, help="what 'tidemark receipt policy' gave")
    arguments = parser.parse_args()
    try:
        policy = arguments.policy.read_text(encoding="utf-8-sig")
        receipt = json.loads(arguments.receipt.read_bytes())
        rows = [verify(proof, policy) for proof in receipt["proofs"]]
        require({row["txid"] for row in rows} == {receipt["txid"]}, "it names another transaction")
        require(len({(row["table"], row["key"]) for row in rows}) == len(rows), "a row is repeated")
    except InvalidSignature:
        sys.exit("the receipt proves nothing: a signature does not match its head")
    except (OSError, ValueError, LookupError, TypeError, AttributeError) as error:
        sys.exit(f"the receipt proves nothing: {error}")
    for row in rows:
        print(json.dumps(row))


if __name__ == "__main__":
    main()
