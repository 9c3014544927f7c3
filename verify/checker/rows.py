"""The rows in a read's reply, whichever request it was."""

from verify.checker.effect import Key
from verify.checker.model import Row, comparable
from verify.record import Json, Op, TxId, decode


def stored_rows(op: Op) -> list[tuple[Key, Json]]:
    if not op.ok:
        return []
    if "range" in op.ask:
        return [((op.ask["range"][0], decode(row["key"])), row) for row in op.reply["rows"]]
    values = op.reply["values"] if op.ask["via"] == "get" else [op.reply | {"found": True}]
    pairs = zip(op.ask["keys"], values, strict=True)
    return [((table, key), row) for (table, key), row in pairs if row["found"]]


def rows_of(op: Op) -> dict[Key, Row]:
    return {
        key: Row(value, TxId.parse(row["version"]))
        for key, row in stored_rows(op)
        if (value := comparable(key[0], row["value"])) is not None
    }
