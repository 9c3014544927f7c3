"""Promises about a restore, and the record as it stands once a restore has cut it."""

import json
import re
from dataclasses import replace

from verify.checker.facts import COMMITTED, INVALID, Facts
from verify.checker.verdict import Promise, Verdict
from verify.record import NO_REPLY, Json, Op, TxId

AN_ID = re.compile(r'"(\d+)\.(\d+)"')


def restore_in(ops: list[Op]) -> Op | None:
    return next((op for op in ops if op.kind == "restore"), None)


def ids_in(part: Json) -> list[TxId]:
    return [TxId(int(term), int(seqno)) for term, seqno in AN_ID.findall(json.dumps(part))]


def surviving(ops: list[Op]) -> list[Op]:
    """Takes out all that the old cluster said about what came after the restored point. What is
    left must be one history with what the new cluster says, under every other promise."""
    if not (restore := restore_in(ops)):
        return ops
    point, kept = TxId.parse(restore.ask["to"]), []
    for op in ops:
        if op.kind == "fate" or (op.start < restore.start and _is_after(op.ask, point)):
            continue
        if op.start >= restore.start or not _is_after(op.reply, point):
            kept.append(op)
        elif op.kind in ("write", "cancel"):  # These are sent again.
            kept.append(replace(op, http=NO_REPLY, reply={}))
        elif op.kind == "tally":
            kept.append(replace(op, http=NO_REPLY, reply={"outcome": "refused"}))
    return kept


def _is_after(part: Json, point: TxId) -> bool:
    return any(txid > point for txid in ids_in(part))


def check(ops: list[Op], verdict: Verdict) -> None:
    """Takes the whole record."""
    if not (restore := restore_in(ops)):
        return
    verdict.demand_restore()
    point = TxId.parse(restore.ask["to"])
    before = Facts([op for op in ops if op.start < restore.start])
    last_term = max(txid.term for txid in [point, *before.issued])
    for op in ops:
        if op.start <= restore.start or op.http == NO_REPLY and not op.reply.get("error"):
            continue
        if op.kind == "fate":
            _fate(op, point, before, verdict)
            continue
        lost = [txid for txid in ids_in(op.reply) if txid > point and txid.term <= last_term]
        verdict.require(Promise.LOST_IDS, not lost, f"it shows {list(map(str, lost))}", op)
        if op.kind == "feed" and op.ask["after"] and TxId.parse(op.ask["after"]) < point:
            holds = op.reply.get("error") != "TOO_OLD"
            verdict.expect(Promise.ARCHIVED_FEED, holds, "the archive should have it", op)


def _fate(op: Op, point: TxId, before: Facts, verdict: Verdict) -> None:
    txid = TxId.parse(op.ask["txid"])
    if op.reply.get("error") in ("UNAVAILABLE", "OVERLOADED"):
        return
    if txid > point:
        holds = op.http == 410 and op.reply.get("error") == "LOST"
        verdict.expect(Promise.LOST_IDS, holds, f"it is after {point}", op)
    else:
        was = before.fate(txid)
        allowed = [was] if was in (COMMITTED, INVALID) else [COMMITTED, INVALID]
        holds = op.reply.get("status") in allowed
        verdict.expect(Promise.RESTORED_IDS, holds, f"it was {was}", op)
