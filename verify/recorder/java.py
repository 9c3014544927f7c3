"""One instance of the Java client, which records every call as if it were an HTTPS exchange."""

import json
from itertools import groupby

from verify.record import ANY_NODE, ERRORS, JAVA, MODELLED, PLAIN, Json, Op, TxId, request_id
from verify.recorder.connection import Context, connection_numbers, now


class JavaClient:
    """Knows only the named nodes, or with none named finds all and reads in `region`."""

    def __init__(self, context: Context, nodes: list[str], region: str = "") -> None:
        self._context = context
        self._node = nodes[0] if len(nodes) == 1 else ANY_NODE
        self._number = next(connection_numbers)
        urls = {name: node["url"] for name, node in context.cluster.nodes.items()}
        named = {"nodes": {name: urls[name] for name in nodes}}
        self._call("connect", named if nodes else {"seeds": [*urls.values()], "region": region})

    def write(self, write: Json, wait: str) -> Op:
        self._context.knowledge.sending(write)
        ask = write | {"wait": wait}
        wire = {"table": PLAIN, "body": json.dumps(write["args"]), "request_id": request_id(write)}
        return self._record("write", now(), ask, self._call("write", ask | wire))

    def tally(self, ask: Json) -> Op:
        """By its `form`, one call of `submit` or of `transact`, which is never repeated."""
        return self._record("tally", now(), ask, self._call(ask["form"], ask))

    def ask_about(self, request: str, kind: str) -> Op:
        """`kind` is `lookup` or `cancel`."""
        ask = {"request_id": request}
        return self._record(kind, now(), ask, self._call(kind, ask))

    def await_handle(self, write: Op) -> None:
        """A handle that is still Pending claims nothing, so only a final status is recorded."""
        ask = {"txid": write.reply["txid"]}
        start, reply = now(), self._call("handle", ask)
        if reply.get("status") != "Pending":
            self._record("tx", start, ask, ask | reply)

    def tx(self, txid: TxId) -> Op:
        ask = {"txid": str(txid)}
        start, reply = now(), self._call("tx", ask)
        return self._record("tx", start, ask, reply if "error" in reply else ask | reply)

    def read(self, ask: Json) -> Op:
        ask = {name: value for name, value in ask.items() if name != "limit"}
        if "keys" in ask:
            ask["via"] = "get"
        return self._record("read", now(), ask, self._call("read", ask))

    def feed(self, after: str) -> Op:
        start, reply = now(), self._call("feed", {"after": after, "tables": MODELLED})
        if "changes" in reply:
            runs = groupby(reply.pop("changes"), key=lambda change: change.pop("txid"))
            reply["transactions"] = [{"txid": txid, "changes": [*run]} for txid, run in runs]
        return self._record("feed", start, {"after": after}, reply)

    def _call(self, kind: str, ask: Json) -> Json:
        assert self._context.bridge
        return self._context.bridge.call(self._number, kind, ask)

    def _record(self, kind: str, start: float, ask: Json, reply: Json) -> Op:
        if version := reply.pop("version", None):
            reply["oldest_available" if reply["error"] == "TOO_OLD" else "txid"] = version
        if "error" in reply and kind in ("write", "tally", "cancel"):
            reply["outcome"] = "unknown" if reply["error"] == "UNKNOWN" else "refused"
        http = ERRORS.get(reply["error"], 500) if "error" in reply else 200
        op = Op(kind, self._node, start, now(), ask | {JAVA: True}, http, reply, self._number)
        self._context.record.add(op)
        self._context.knowledge.learn(op)
        return op
