"""What the clients have heard so far, which they use to aim their questions."""

import random
import threading
from collections import deque
from contextlib import suppress

from verify.record import TRANSACTIONS, Json, Op, TxId

RECENT = 40


class Knowledge:
    def __init__(self) -> None:
        self._lock = threading.Condition()
        self._news = 0
        self._suspect: TxId | None = None
        self.issued: dict[int, list[TxId]] = {}
        self.final: dict[TxId, str] = {}
        self.writes: dict[str, Json] = {}
        self.write_of: dict[TxId, Json] = {}
        self.unknown: set[str] = set()
        self.cancelled: set[str] = set()
        self._seen: set[TxId] = set()
        self._invalid: list[TxId] = []
        self._committed: list[TxId] = []
        self._latest_writes: deque[Json] = deque(maxlen=4)
        self._all_writes: list[Json] = []

    def sending(self, write: Json) -> None:
        with self._lock:
            if write["id"] not in self.writes:
                self.writes[write["id"]] = write
                self._latest_writes.append(write)
                self._all_writes.append(write)

    def keep_from_resending(self, write: Json) -> None:
        """For another identity's write, which the member may not send."""
        with self._lock:
            self._latest_writes.remove(write)
            self._all_writes.remove(write)
            self.write_of = {i: other for i, other in self.write_of.items() if other is not write}
            self.unknown.discard(write["id"])

    def learn(self, op: Op) -> None:
        txid = op.id_in_reply("txid")
        with self._lock:
            if op.kind == "write" and op.unknown:
                self.unknown.add(op.ask["id"])
            if op.kind == "write" and txid and not op.refused:
                self.write_of[txid] = self.writes[op.ask["id"]]
            if op.kind == "cancel" and not op.refused:
                self.cancelled.add(op.ask["request_id"])
            if op.kind in TRANSACTIONS and txid and not op.refused:
                self._saw(txid)
            if as_of := op.id_in_reply("as_of"):
                self._saw(as_of)
            if op.ok and txid in self._seen and op.reply["status"] != "Pending":
                self._settled(txid, op.reply["status"])

    def _saw(self, txid: TxId) -> None:
        if txid in self._seen:
            return
        if self.issued and txid.term > max(self.issued):
            self._announce(max(self.issued[max(self.issued)][-RECENT:]))
        self._seen.add(txid)
        self.issued.setdefault(txid.term, []).append(txid)

    def _settled(self, txid: TxId, status: str) -> None:
        if txid in self.final:
            return
        self.final[txid] = status
        if status == "Invalid":
            self._invalid.append(txid)
            self._announce(txid)
        else:
            self._committed.append(txid)

    def _announce(self, suspect: TxId) -> None:
        self._news += 1
        self._suspect = suspect
        self._lock.notify_all()

    def await_news(self, heard: int, seconds: float) -> tuple[int, TxId | None]:
        """Waits for a new term or a newly Invalid ID, and returns the ID most in doubt."""
        with self._lock:
            fresh = self._lock.wait_for(lambda: self._news != heard, seconds)
            return self._news, self._suspect if fresh else None

    def some_id(self) -> TxId:
        """An issued ID: brand new, just Committed, at the end of a term, Invalid, or of any age."""
        with self._lock:
            terms = sorted(self.issued)
            pools = [
                self.issued[terms[-1]][-3:],
                self.issued[random.choice(terms[-2:])][-RECENT:],
                self.issued[random.choice(terms)],
                self._committed[-2:],
                self._invalid[-RECENT:],
            ]
            return random.choice(random.choice([pool for pool in pools if pool]))

    def just_committed(self) -> TxId:
        with self._lock:
            return self._committed[-1]

    def once_committed(self) -> TxId:
        """A Committed ID of any age."""
        with self._lock:
            return random.choice(self._committed)

    def some_write(self) -> Json | None:
        """An earlier write: still in flight, Invalid, or of any age."""
        with self._lock, suppress(IndexError):
            invalid = [self.write_of[i] for i in self._invalid[-RECENT:] if i in self.write_of]
            pools = [list(self._latest_writes), invalid, self._all_writes]
            return random.choice(random.choice([pool for pool in pools if pool]))
        return None
