"""Carries a run over from a cluster that was destroyed to its restored successor."""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from verify.checker.restore import surviving
from verify.record import Op, TxId
from verify.recorder.clients import Client
from verify.recorder.cluster import Cluster, SetupError
from verify.recorder.connection import Connection, Context, now
from verify.recorder.knowledge import Knowledge
from verify.recorder.workload import Workload

WAIT_SECONDS = 1800
FEED_SECONDS = 120
IDS_PER_NODE = 500


def carry_over(old: Context, workload: Workload, point: TxId, successor: Path) -> Context:
    """Waits for the new cluster, and asks it about the old IDs under the old certificates."""
    said, old.record.copy = old.record.copy or [], None
    start = now()
    print(f"{start:7.1f} waiting for {successor}, restored to {point}", file=sys.stderr)
    new = _await_successor(old, successor)
    restore = Op("restore", "", start, now(), {"to": str(point)})
    old.record.add(restore)
    ids = sorted(txid for term in old.knowledge.issued.values() for txid in term)
    new = replace(new, knowledge=_recall(surviving([*said, restore]), old.knowledge))

    def ask(node: str) -> None:
        connection, at = Connection(replace(new, knowledge=Knowledge()), node), ids.index(point)
        nearest = ids[max(0, at - 10) : at + 10]
        for txid in nearest + random.sample(ids, min(len(ids), IDS_PER_NODE)):
            connection.fate(txid)
        first = min(txid for txid, status in old.knowledge.final.items() if status == "Committed")
        Client(new, workload, node).read_feed_across(first, point, now() + FEED_SECONDS)

    with ThreadPoolExecutor(len(new.cluster.nodes)) as pool:
        list(pool.map(ask, new.cluster.nodes))
    return new


def _await_successor(old: Context, path: Path) -> Context:
    deadline, last_term = now() + WAIT_SECONDS, max(old.knowledge.issued)
    while now() < deadline:
        time.sleep(1)
        if path.exists():
            new = replace(old, cluster=Cluster.load(path), knowledge=Knowledge())
            ask = {"via": "get", "keys": [], "view": "linearizable"}
            reads = (Connection(new, node).read(ask) for node in new.cluster.nodes)
            if all(op.ok and TxId.parse(op.reply["as_of"]).term > last_term for op in reads):
                return new
    raise SetupError(f"the cluster of {path} did not answer")


def _recall(ops: list[Op], before: Knowledge) -> Knowledge:
    """What the clients would know had they heard only these."""
    knowledge = Knowledge()
    for op in ops:
        if op.kind == "write":
            knowledge.sending(before.writes[op.ask["id"]])
        knowledge.learn(op)
        if op.kind == "write" and not op.ask["caller"] and op.reply.get("status") == "Committed":
            knowledge.keep_from_resending(before.writes[op.ask["id"]])
    return knowledge
