"""The clients that collect what nodes sign."""

from verify.recorder.connection import Connection, Context
from verify.recorder.workload import Workload


class Collector:
    def __init__(self, context: Context, _: Workload, node: str) -> None:
        self._knowledge = context.knowledge
        self._here = Connection(context, node)

    def ask_for_head(self) -> None:
        self._here.head()

    def ask_for_receipt(self) -> None:
        self._here.receipt(self._knowledge.some_id())


RECEIPT_KINDS = [(Collector.ask_for_head, 4), (Collector.ask_for_receipt, 4)]
