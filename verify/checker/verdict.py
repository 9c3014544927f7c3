"""The promises, and for each the count of observations that tested it and of those that failed."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from enum import Enum

from verify.record import Json, Op

SHOWN = 3
LINE = 1200


class Promise(Enum):
    """Each value says what one counted observation is."""

    COMMITTED_FOR_GOOD = "a report on an ID already reported Committed, in an older term"
    ONE_ORDER = "a final ID, which must fit one history"
    REPLICAS_AGREE = "a node's last read or digest"
    STATUS_FORWARD = "a status given after the ID was final"
    ISSUED_IS_KNOWN = "a status question about an issued ID"
    INVALID_GONE = "a request about an Invalid ID, or to a node that had shown one, begun later"
    COMMITTED_READS = "a read that claimed a committed version"
    NEVER_BACK = "a committed read or a watermark, after an earlier one on that node"
    LINEARIZABLE = "a linearizable read"
    ONE_VERSION = "a read compared with the replay"
    OLD_VERSIONS = "such a read at a version 10 s old or more, or of an earlier term"
    PINS = "a read at a version that its node had pinned before and still had after"
    SAME_BYTES = "a row seen again, in a read, the history or the feed"
    SPECULATIVE_READS = "a read of a version that was later undone"
    AT_AND_AFTER = "a read at or after a named version"
    OWN_WRITES = "a current read that followed a write on its connection"
    TOLD_OF_ROLLBACK = "such a read when the write was Invalid"
    JAVA_OWN_WRITES = "a read that followed a write of the same Java client"
    NO_MAJORITY = "a new write sent to a node known to have no majority"
    REFUSED_NO_EFFECT = "a request that was refused"
    SERIALIZABLE = "a Committed transaction, replayed"
    RACING_PROCEDURES = "one that met a call through another node on a key, unless declined"
    UNIQUE_IDS = "an ID given to a write"
    ONCE = "a request sent more than once"
    RACING_DUPLICATES = "a request in flight on two nodes at once"
    REUSED_ID = "a request ID that two different requests carried"
    LOOK_UP = "a look-up of a request, or a cancellation that came after it had run"
    CANCEL = "a request that was both sent and cancelled"
    LATE_RESEND = "a request sent again as its ID expires, or first sent long after that"
    NO_REQUEST_ID = "a write without a request ID, counted at the end"
    JAVA_HANDLE = "a write submitted once by the Java client, counted at the end"
    JAVA_TRANSACT = "a transaction of the Java client, counted at the end"
    GATEWAY_WRITES = "a write that the gateway answered"
    GATEWAY_RESEND = "one that it had left unanswered before, as when it was killed"
    DECLINE_STANDS = "a duplicate of a Committed decline"
    RETRY_AFTER_INVALID = "a request answered again after it was Invalid"
    FINALITY = "an ID or an unknown write, by the end of the run"
    LOST_DISK = "a read on a node in the minute after it lost its disk"
    LOST_MAJORITY = "a linearizable read while a majority had empty disks"
    BACKUP = "the version of a backup"
    RESTORED_IDS = "the status, after a restore, of an ID up to the restored point"
    LOST_IDS = "the status of a later one"
    ARCHIVED_FEED = "a stretch of the feed from before the restored point"
    MONEY_CONSERVED = "a read of all the hot accounts and both positions"
    INDEX = "an index read compared with the replay"
    FEED = "a stretch of the feed compared with the replay"
    FEED_OUTCOMES = "a transaction's caller, request ID and outcome in the feed"
    PAYMENTS_CURSOR = "a page of `ledger.payments`, followed by cursor"
    STATEMENT = "a page of an account's statement, followed by cursor"
    ENDED_HOLDS = "a page of how holds ended, followed by cursor"
    REFERENCES = "a search for a reference, by a party or a stranger"
    NETTING_TRIAL = "a netting that was tried"
    OPERATORS_DAY = "a funding, credit, freeze or batch, or a payment or balance that they affect"
    CYCLES = "a closed cycle's position or statement"
    HOLDS_LAPSE = "a hold that was left to lapse"
    MEMBERS_APART = "a query about another bank, or a member's view of the traffic"
    HISTORY = "a key's history compared with the replay"
    SIGNED_IS_COMMITTED = "a signed head, alone or in a receipt"
    RECEIPTS = "a receipt"
    CLEAR_ERRORS = "an error reply"

    @property
    def label(self) -> str:
        return self.name.lower().replace("_", "-")


OF_A_RESTORE = (Promise.RESTORED_IDS, Promise.LOST_IDS, Promise.ARCHIVED_FEED)


class Verdict:
    def __init__(self, overview: Json) -> None:
        self._overview = overview
        self._due = set(Promise) - set(OF_A_RESTORE)
        self.exercised: Counter[Promise] = Counter()
        self.violations: dict[Promise, list[tuple[str, tuple[Op, ...]]]] = defaultdict(list)

    def demand_restore(self) -> None:
        """Only a run in which the cluster was restored has to exercise those promises."""
        self._due.update(OF_A_RESTORE)

    def expect(self, promise: Promise, holds: bool, otherwise: str, *evidence: Op) -> None:
        self.exercised[promise] += 1
        self.require(promise, holds, otherwise, *evidence)

    def require(self, promise: Promise, holds: bool, otherwise: str, *evidence: Op) -> None:
        """As `expect`, for an observation too easy to count."""
        if not holds:
            self.violations[promise].append((otherwise, evidence))

    def broken(self) -> set[Promise]:
        return set(self.violations)

    def not_exercised(self) -> list[str]:
        return [p.label for p in Promise if p in self._due and not self.exercised[p]]

    def summary(self) -> Json:
        return self._overview | {
            "violations": sum(map(len, self.violations.values())),
            "broken": [promise.label for promise in self.violations],
            "not_exercised": self.not_exercised(),
        }

    def report(self) -> str:
        lines = []
        for promise, violations in self.violations.items():
            for what, evidence in violations[:SHOWN]:
                lines.append(f"VIOLATION of {promise.label}: {what}"[:LINE])
                lines += [f"    {op}"[:LINE] for op in evidence]
        lines.append(f"{'promise':20} {'tested':>8} {'broken':>7}  one test is")
        for promise in Promise:
            tested, broken = self.exercised[promise], len(self.violations.get(promise, []))
            lines.append(f"{promise.label:20} {tested:8} {broken:7}  {promise.value}")
        return "\n".join(lines)


def exit_code(rounds: Iterable[Verdict], excused: list[str]) -> int:
    """A promise that was never tested has not been shown to hold, so that fails too. Some are
    reached only when a request meets a fault, so rounds are taken until one has tested each."""
    untested = {promise.label for promise in Promise} - set(excused)
    for verdict in rounds:
        if verdict.broken():
            return 1
        untested &= set(verdict.not_exercised())
        if not untested:
            return 0
    return 3
