"""Promises about reads."""

from bisect import bisect_right
from collections import Counter, defaultdict

from verify.checker.effect import Key
from verify.checker.facts import COMMITTED, INVALID, PENDING, Facts, claims_committed, shown
from verify.checker.model import Model, Row
from verify.checker.rows import rows_of
from verify.checker.verdict import Promise, Verdict
from verify.checker.writes import met_a_cancellation
from verify.record import (
    AVAILABLE,
    HELD,
    MODELLED,
    NO_REPLY,
    PAYMENTS,
    PLAIN,
    POSITIONS,
    TRANSACTIONS,
    Op,
    TxId,
    bank_of,
    counter,
    decode,
    encode,
)

OLD_SECONDS = 10


def check(facts: Facts, model: Model, verdict: Verdict) -> None:
    undone_puts = _undone_puts(facts)
    for op in facts.of_kind["read"]:
        as_of = shown(op)
        verdict.require(Promise.ONE_VERSION, bool(as_of) or not op.ok, "it names no version", op)
        if as_of is None:
            continue
        _view(op, as_of, facts, verdict)
        if op.ask.get("books"):
            _books(op, as_of, model, verdict)
        if op.ask.get("range", [""])[0] == PAYMENTS:
            continue
        if facts.fate(as_of) == COMMITTED:
            _matches_replay(op, as_of, facts, model, verdict)
        else:
            _speculative(op, as_of, facts, model, undone_puts, verdict)
    _own_writes(facts, verdict)
    _own_commits(facts, verdict)
    _own_rollbacks(facts, verdict)


def _view(op: Op, as_of: TxId, facts: Facts, verdict: Verdict) -> None:
    if claims_committed(op):
        holds = not facts.undone_before(as_of, float("inf")) and op.reply["committed"]
        verdict.expect(Promise.COMMITTED_READS, holds, f"{as_of} is not committed", op)
    newest = facts.newest_committed(op.start)
    if op.ask["view"] == "linearizable" and "at" not in op.ask and newest:
        holds = facts.may_include(as_of, newest[0])
        promise = Promise.BACKUP if op.ask.get("backup") else Promise.LINEARIZABLE
        verdict.expect(promise, holds, f"it misses {newest[0]}", newest[1], op)
    if "at" in op.ask:
        verdict.expect(Promise.AT_AND_AFTER, str(as_of) == op.ask["at"], "another version", op)
    if "after" in op.ask:
        holds = facts.may_include(as_of, TxId.parse(op.ask["after"]))
        verdict.expect(Promise.AT_AND_AFTER, holds, "it misses that transaction", op)


def _books(op: Op, as_of: TxId, model: Model, verdict: Verdict) -> None:
    """Needs no replay, so it also judges versions that were undone."""
    available = [key for table, key in op.ask["keys"] if table == AVAILABLE]
    if not model.at((AVAILABLE, available[0]), as_of.seqno):
        return  # They were not open yet.
    gains, positions, amounts = Counter[str](), Counter[str](), [0]
    for key in available:
        gains[bank_of(key)] -= model.books.accounts[key.split(",")[0]].opening
    for (table, key), row in rows_of(op).items():
        if table in (AVAILABLE, HELD):
            amounts.append(counter(row.value or ""))
            gains[bank_of(key)] += amounts[-1]
        elif table == POSITIONS:
            positions[bank_of(key)] = counter(row.value or "")
    holds = gains.total() == 0 and gains == positions and min(amounts) >= 0
    what = f"amounts {amounts[1:]} gain {dict(gains)}, and positions are {dict(positions)}"
    verdict.expect(Promise.MONEY_CONSERVED, holds, what, op)


def _covered(op: Op, model: Model) -> list[Key]:
    if "keys" in op.ask:
        return [(table, key) for table, key in op.ask["keys"]]
    keys = [key for key in model.keys_between(*op.ask["range"]) if key[1] > op.ask.get("past", "")]
    if op.reply.get("next"):
        last = decode(op.reply["rows"][-1]["key"]) if op.reply["rows"] else ""
        return [key for key in keys if key[1] <= last]
    return keys


def _matches_replay(op: Op, as_of: TxId, facts: Facts, model: Model, verdict: Verdict) -> None:
    expected = {key: row for key in _covered(op, model) if (row := model.at(key, as_of.seqno))}
    if payee := op.ask.get("payee"):
        expected = {
            k: r for k, r in expected.items() if model.effects[r.version].index_key == payee
        }
    actual = _modelled_rows(op)
    wrong = [key for key in expected | actual if expected.get(key) != actual.get(key)]
    what = "; ".join(f"{key} is {actual.get(key)}, not {expected.get(key)}" for key in wrong)
    if "range" in op.ask and [decode(row["key"]) for row in op.reply["rows"]] != sorted(
        key for _, key in actual
    ):
        what += "rows are repeated or out of order"
    promise = Promise.INDEX if op.ask["via"] == "index" else Promise.ONE_VERSION
    if op.ask.get("final"):
        promise = Promise.REPLICAS_AGREE
    elif "at" in op.ask and _is_old(as_of, op, facts):
        promise = Promise.OLD_VERSIONS
    verdict.expect(promise, not what, what, op)


def _is_old(version: TxId, op: Op, facts: Facts) -> bool:
    lately, before = (facts.newest_committed(op.start - s) for s in (0, OLD_SECONDS))
    return bool(lately and lately[0].term > version.term or before and before[0] > version)


def _modelled_rows(op: Op) -> dict[Key, Row]:
    return {key: row for key, row in rows_of(op).items() if key[0] in MODELLED}


def _undone_puts(facts: Facts) -> dict[Key, dict[TxId, str]]:
    puts: dict[Key, dict[TxId, str]] = defaultdict(dict)
    for op in facts.of_kind["write"]:
        txid = shown(op) if op.ask["op"] == "put" else None
        if txid and facts.fate(txid) == INVALID and not met_a_cancellation(op, facts):
            puts[PLAIN, op.ask["args"]["key"]][txid] = encode(op.ask["args"]["value"])
    return puts


def _speculative(
    op: Op,
    as_of: TxId,
    facts: Facts,
    model: Model,
    undone_puts: dict[Key, dict[TxId, str]],
    verdict: Verdict,
) -> None:
    """An undone branch may hold writes whose replies were lost, so it cannot be replayed. Each
    row must still be part of that version, and no older than a write known to be in it."""
    wrong = []
    for key, row in _modelled_rows(op).items():
        puts = undone_puts.get(key, {})
        known = model.rows.get(key, [])
        end = bisect_right(known, as_of, key=lambda row: row.version)
        versions = [*puts, *(last.version for last in known[max(0, end - 1) : end])]
        same_term = [txid for txid in versions if txid.term == as_of.term]
        if (
            not facts.may_include(as_of, row.version)
            or any(row.version < txid <= as_of for txid in same_term)
            or puts.get(row.version, row.value) != row.value
            or (facts.fate(row.version) == COMMITTED and model.at(key, row.version.seqno) != row)
        ):
            wrong.append(key)
    verdict.expect(Promise.SPECULATIVE_READS, not wrong, f"{wrong} do not belong to {as_of}", op)


def _own_writes(facts: Facts, verdict: Verdict) -> None:
    """A write counts from when it was answered, as threads may share a Java client."""
    owed: dict[int, dict[TxId, Op]] = defaultdict(dict)
    for op in facts.ops:
        writes, version = owed[op.connection], shown(op)
        if op.kind == "write" and op.ok and version:
            writes[version] = op
            if op.reply["status"] == INVALID:
                del writes[version]
        if op.kind != "read" or op.ask["view"] != "current" or "at" in op.ask:
            continue
        undone = [txid for txid in writes if facts.fate(txid) == INVALID]
        if undone and op.reply.get("error") == "ROLLED_BACK":
            verdict.exercised[Promise.TOLD_OF_ROLLBACK] += 1
            first = op.id_in_reply("txid")
            for txid in undone:
                if first and first.term == txid.term and first <= txid:
                    del writes[txid]
        elif version and op.ask.get("after") != "0.0":
            _includes_all(op, version, writes, facts, verdict)


def _includes_all(
    op: Op, as_of: TxId, writes: dict[TxId, Op], facts: Facts, verdict: Verdict
) -> None:
    """Keeps in `writes` those that the next read could still miss."""
    newest = max((txid for txid in writes if facts.fate(txid) == COMMITTED), default=None)
    for txid, write in [entry for entry in writes.items() if entry[1].end < op.start]:
        holds, undone = facts.may_include(as_of, txid), facts.fate(txid) == INVALID
        own = Promise.JAVA_OWN_WRITES if op.java else Promise.OWN_WRITES
        promise = Promise.TOLD_OF_ROLLBACK if undone else own
        judge = verdict.expect if txid == newest else verdict.require
        judge(promise, holds, f"it misses {txid}, and does not say so", write, op)
        if not holds or not (undone or txid == newest):
            del writes[txid]


def _own_rollbacks(facts: Facts, verdict: Verdict) -> None:
    """A read that names no version fails only for a write that its node has called Pending.

    The write's own connection is told once, and so is one other of the same identity, which may be
    of the same pool. Only current reads are told. Tallies are another identity's. An old disk that
    is put back may hold a notice that has been given since, and gives it once more.
    """
    untold: dict[int, set[TxId | None]] = defaultdict(set)
    pending: dict[tuple[str, TxId | None], list[Op]] = defaultdict(list)
    told: dict[tuple[str, TxId | None], Op] = {}
    for op in facts.ops:
        unheard = op.http == NO_REPLY and op.ask.get("wait") == "pending"
        said_pending = op.ok and op.reply.get("status") == PENDING
        members = op.kind in TRANSACTIONS and op.kind != "tally"
        if members and not op.java and (unheard or said_pending):
            pending[op.node, shown(op)].append(op)
    for op in facts.ops:
        if op.java or {"at", "after"} & op.ask.keys():
            continue
        if op.kind in TRANSACTIONS:
            untold[op.connection].add(shown(op))
        elif op.kind == "read" and op.reply.get("error") == "ROLLED_BACK":
            txid, current = op.id_in_reply("txid"), op.ask["view"] == "current"
            verdict.require(Promise.TOLD_OF_ROLLBACK, current, "its view cannot be undone", op)
            if txid in untold[op.connection]:
                untold[op.connection].remove(txid)
                continue
            before, told[op.node, txid] = told.get((op.node, txid)), op
            if before and any(
                op.node in fault.ask.get("old_disk", []) and before.end < fault.start < op.end
                for fault in facts.of_kind["fault"]
            ):
                continue
            # If no reply has this ID, it may be that of a write whose reply was lost.
            writes = pending.get((op.node, txid), pending[op.node, None])
            write = next((write for write in writes if write.start < op.end), None)
            verdict.require(Promise.TOLD_OF_ROLLBACK, bool(write), "it is owed no such news", op)
            if write:
                writes.remove(write)
                pending.setdefault((op.node, txid), [])


def _own_commits(facts: Facts, verdict: Verdict) -> None:
    """The Java client's committed view, too, has the writes that it was told are Committed."""
    told: dict[int, list[tuple[TxId, Op]]] = defaultdict(list)
    for op in facts.ops:
        if not op.java or not (version := shown(op)):
            continue
        peaks = told[op.connection]
        if op.kind == "write":
            if op.reply.get("status") == COMMITTED and (not peaks or version > peaks[-1][0]):
                peaks.append((version, op))
        elif not {"at", "after"} & op.ask.keys():
            earlier = (peak for peak in reversed(peaks) if peak[1].end < op.start)
            if peak := next(earlier, None):
                holds = facts.may_include(version, peak[0])
                judge = verdict.require if op.ask["view"] == "current" else verdict.expect
                judge(Promise.JAVA_OWN_WRITES, holds, f"it misses {peak[0]}", peak[1], op)
