"""Promises about signed heads and receipts. Signatures are counted, and not verified."""

from verify.checker.facts import INVALID, Facts
from verify.checker.verdict import Promise, Verdict
from verify.record import Op, TxId


def check(nodes: list[str], facts: Facts, verdict: Verdict) -> None:
    receipts = [op for op in facts.of_kind["receipt"] if op.ok]
    heads = receipts + [op for op in facts.of_kind["head"] if op.ok]
    trees: dict[tuple[str, int], Op] = {}
    for op in heads:
        holds = facts.fate(TxId.parse(op.reply["at"])) != INVALID
        verdict.expect(Promise.SIGNED_IS_COMMITTED, holds, "its head is Invalid", op)
        first = trees.setdefault((op.reply["origin"], op.reply["size"]), op)
        holds = first.reply["root"] == op.reply["root"]
        verdict.require(Promise.SIGNED_IS_COMMITTED, holds, "two trees of one size", first, op)
    _no_tree_is_ahead_of_its_commit(heads, receipts, verdict)
    for op in receipts:
        rows = {(row["of"], row["reaches"]) for row in op.reply["rows"]}
        holds = rows == {(op.ask["of"], op.reply["root"])}
        verdict.expect(Promise.RECEIPTS, holds, "its rows are not proved", op)
        holds = facts.fate(TxId.parse(op.ask["of"])) != INVALID
        verdict.require(Promise.RECEIPTS, holds, "its transaction is Invalid", op)
        holds = 2 * op.reply["voters"] > len(nodes)
        verdict.require(Promise.RECEIPTS, holds, "no majority has signed it", op)


def _no_tree_is_ahead_of_its_commit(heads: list[Op], receipts: list[Op], verdict: Verdict) -> None:
    """Walks along each tree. Its rows and heads must come in the order of their IDs."""
    marks = [(op.reply["origin"], op.reply["size"] - 0.5, op.reply["at"], op) for op in heads]
    for op in receipts:
        marks += [(op.reply["origin"], row["index"], row["of"], op) for row in op.reply["rows"]]
    latest: dict[str, tuple[TxId, Op]] = {}
    for origin, place, txid, op in sorted(marks, key=lambda mark: mark[:2]):
        row, receipt = latest.get(origin, (TxId(0, 0), op))
        what = f"the tree has a row of {row} before it reaches {txid}"
        verdict.require(Promise.SIGNED_IS_COMMITTED, row <= TxId.parse(txid), what, receipt, op)
        if isinstance(place, int):
            latest[origin] = (TxId.parse(txid), op)
