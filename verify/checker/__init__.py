"""Judges a record against each promise.

`facts` works out the fate of every ID, and `model` replays the Committed requests one at a time in
ID order. Neither trusts a read, the feed or the history: those are compared with the replay.
"""

from verify.checker import (
    day,
    faults,
    gateway,
    past,
    queries,
    reads,
    receipts,
    requests,
    restore,
    status,
    streams,
    tallies,
    writes,
)
from verify.checker.facts import Facts
from verify.checker.model import Model
from verify.checker.verdict import Verdict
from verify.record import Op


def judge(nodes: list[str], ops: list[Op]) -> Verdict:
    facts = Facts(restore.surviving(ops))
    verdict = Verdict(facts.overview())
    model = Model(facts.committed_writes())
    status.check(facts, verdict)
    writes.check(facts, model, verdict)
    requests.check(facts, model, verdict)
    gateway.check(facts, model, verdict)
    tallies.check(facts, verdict)
    reads.check(facts, model, verdict)
    streams.check(facts, model, verdict)
    queries.check(facts, model, verdict)
    day.check(facts, verdict)
    past.check(facts, verdict)
    receipts.check(nodes, facts, verdict)
    faults.check(nodes, facts, verdict)
    restore.check(ops, verdict)
    return verdict
