"""The promises, and for each the count of observations that tested it and of those that failed."""

from collections import Counter, defaultdict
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
    DECLINE_STANDS = "a duplicate of a Committed decline"
    RETRY_AFTER_INVALID = "a request answered again after it was Invalid"
    FINALITY = "an ID or an unknown write, by the end of the run"
    LOST_DISK = "a read on a node in the minute after it lost its disk"
    MONEY_CONSERVED = "a read of all the hot accounts and both positions"
    INDEX = "an index read compared with the replay"
    FEED = "a stretch of the feed compared with the replay"
    HISTORY = "a key's history compared with the replay"
    CLEAR_ERRORS = "an error reply"

    @property
    def label(self) -> str:
        return self.name.lower().replace("_", "-")


class Verdict:
    def __init__(self, overview: Json) -> None:
        self._overview = overview
        self.exercised: Counter[Promise] = Counter()
        self.violations: dict[Promise, list[tuple[str, tuple[Op, ...]]]] = defaultdict(list)

    def expect(self, promise: Promise, holds: bool, otherwise: str, *evidence: Op) -> None:
        self.exercised[promise] += 1
        self.require(promise, holds, otherwise, *evidence)

    def require(self, promise: Promise, holds: bool, otherwise: str, *evidence: Op) -> None:
        """As `expect`, for an observation too easy to count."""
        if not holds:
            self.violations[promise].append((otherwise, evidence))

    def broken(self) -> set[Promise]:
        return set(self.violations)

    def summary(self) -> Json:
        return self._overview | {
            "violations": sum(map(len, self.violations.values())),
            "broken": [promise.label for promise in self.violations],
            "not_exercised": [promise.label for promise in Promise if not self.exercised[promise]],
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
