"""The clients that collect what nodes sign."""

from verify.record import TxId
from verify.recorder.connection import Connection, Context
from verify.recorder.workload import Workload

DRAWS = 20


class Collector:
    def __init__(self, context: Context, _: Workload, node: str) -> None:
        self._knowledge = context.knowledge
        self._here = Connection(context, node)

    def ask_for_head(self) -> None:
        self._here.head()

    def ask_for_receipt(self) -> None:
        """Of a transfer if one is at hand, since most other writes have no receipt."""
        self._here.receipt(max((self._knowledge.some_id() for _ in range(DRAWS)), key=self._pays))

    def _pays(self, txid: TxId) -> bool:
        return self._knowledge.write_of.get(txid, {}).get("op") == "ledger.transfer"


RECEIPT_KINDS = [(Collector.ask_for_head, 4), (Collector.ask_for_receipt, 4)]
