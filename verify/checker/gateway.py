"""What the gateway adds to the promises of the Java client."""

from verify.checker.facts import COMMITTED, Facts
from verify.checker.model import Model
from verify.checker.verdict import Promise, Verdict
from verify.checker.writes import reads_again
from verify.record import GATEWAY, NO_REPLY


def check(facts: Facts, model: Model, verdict: Verdict) -> None:
    for request, attempts in facts.attempts.items():
        through = [op for op in attempts if GATEWAY in op.ask]
        for op in through:
            if op.ok:
                holds = op.reply["status"] == COMMITTED
                verdict.expect(Promise.GATEWAY_WRITES, holds, "it is not Committed", op)
        broken = next((op for op in through if op.http == NO_REPLY), None)
        if broken and (again := [op for op in through if op.ok and op.start > broken.end]):
            ids = facts.ids_of(request, COMMITTED)
            holds = len(ids) <= 1 or any(reads_again(model.effects[txid]) for txid in ids)
            verdict.expect(Promise.GATEWAY_RESEND, holds, "it took effect twice", broken, *again)
