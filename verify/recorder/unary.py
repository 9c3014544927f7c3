"""Clients that make plain gRPC calls, recorded in the shape that HTTPS would give them."""

import json
import time
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

from verify.record import ERRORS, NO_REPLY, PLAIN, UNARY, Json, Op, TxId, decode, encode, request_id
from verify.recorder.clients import Client
from verify.recorder.cluster import SetupError
from verify.recorder.connection import Connection, Context, Token, connection_numbers, now
from verify.recorder.workload import Workload


class UnaryConnection(Connection):
    """Writes, reads and asks for statuses over gRPC. The rest goes over HTTPS, as before."""

    def __init__(self, context: Context, node: str) -> None:
        super().__init__(context, node)
        self._channel = 0
        self._channel_token = Token()

    def write(self, write: Json, wait: str, kind: str = "write") -> Op:
        self.context.knowledge.sending(write)
        request = {"request_id": encode(request_id(write)), "wait": f"WAIT_{wait.upper()}"}
        return self._call(kind, write | {"wait": wait}, "Write", request | _body(write))

    def look_up(self, request: str) -> Op:
        wire = {"request_id": encode(request)}
        return self._call("lookup", {"request_id": request}, "LookUp", wire)

    def cancel(self, request: str) -> Op:
        wire = {"request_id": encode(request), "cancel": True}
        return self._call("cancel", {"request_id": request}, "Write", wire)

    def tx(self, txid: TxId, wait: bool = False, final: bool = False) -> Op:
        ask = {"txid": str(txid), "wait": wait, "final": final}
        return self._call("tx", ask, "Tx", {"txid": txid._asdict(), "wait_until_final": wait})

    def read(self, ask: Json, kind: str = "read") -> Op:
        options = {name: _version(ask[name]) for name in ("at", "after") if name in ask}
        request: Json = {"options": options | {"view": f"VIEW_{ask['view'].upper()}"}}
        if "keys" in ask:
            request["keys"] = [{"table": table, "key": encode(key)} for table, key in ask["keys"]]
            return self._call(kind, ask | {"via": "get"}, "Get", request)
        table, low, high = ask["range"]
        request["limit"] = ask.get("limit", 0)
        if "payee" in ask:
            request |= {"table": table, "index": "l.payee", "index_key": encode(ask["payee"])}
            return self._call(kind, ask, "ReadIndex", request)
        request["range"] = {"table": table, "from": encode(low), "to": encode(high)}
        return self._call(kind, ask, "Scan", request)

    def _call(self, kind: str, ask: Json, method: str, request: Json) -> Op:
        bridge, op = self.context.bridge, Op(kind, self.node, now(), now(), ask, NO_REPLY)
        assert bridge
        if not self._channel:
            address = urlsplit(self.context.cluster.nodes[self.node]["url"]).netloc
            number = next(connection_numbers)
            if not bridge.call(number, "dial", {"address": address}).get("connected"):
                time.sleep(0.2)
                return op  # Nothing was sent, so there is nothing to record.
            self._channel, self._channel_token = number, Token()
        op.ask, op.connection, op.start = ask | {UNARY: True}, self._channel, now()
        call = {"method": method, "request": request, "metadata": self._channel_token.headers}
        answer = bridge.call(self._channel, "unary", call)
        op.end = now()
        if "reply" in answer:
            op.http, op.reply = 200, _success(_plain(answer["reply"]))
        elif "failure" in answer:
            op.reply = _failure(_plain(answer["failure"]), method == "Write")
            op.http = ERRORS.get(op.reply["error"], 500)
        elif "broken" in answer:
            op.reply, self._channel = answer, 0
        else:
            raise SetupError(f"the bridge could not call {method}: {answer}")
        self._channel_token.learn(op)
        self.context.record.add(op)
        self.context.knowledge.learn(op)
        return op


def _version(text: str) -> Json:
    return TxId.parse(text)._asdict()


def _body(write: Json) -> Json:
    arguments = write["args"]
    match write["op"]:
        case "put" | "delete":
            value = arguments.get("value")
            change = {"delete": True} if value is None else {"put": encode(value)}
            key = {"table": PLAIN, "key": encode(arguments["key"])}
            return {"commit": {"mutations": [key | change]}}
        case "commit":
            reads = [
                read | {"version": _version(read["version"])} if "version" in read else read
                for read in arguments.get("reads", [])
            ]
            return {"commit": arguments | {"reads": reads}}
        case procedure:
            return {"call": {"procedure": procedure, "arguments": encode(json.dumps(arguments))}}


def _plain(part: Any) -> Any:
    """Writes each version as text."""
    if isinstance(part, list):
        return [_plain(each) for each in part]
    if not isinstance(part, dict):
        return part
    if part.keys() == {"term", "seqno"}:
        return f"{part['term']}.{part['seqno']}"
    return {name: _plain(each) for name, each in part.items()}


def _success(reply: Json) -> Json:
    reply |= reply.pop("point", {})
    if "status" in reply:
        reply["status"] = reply["status"].removeprefix("STATUS_").capitalize()
    if "result" in reply:
        reply["result"] = json.loads(decode(reply["result"]) or "null")
        reply["cancelled"] = reply["declined"] and "request_cancelled" in reply["result"].values()
    if "short" in reply:
        reply["short"] = json.loads(decode(reply["short"]))
    if "values" in reply:
        reply["values"] = [each if each["found"] else {"found": False} for each in reply["values"]]
    return reply


def _failure(failure: Json, of_write: bool) -> Json:
    reply = {"error": failure["code"], "message": failure["message"]}
    if "version" in failure:
        reply["oldest_available" if failure["code"] == "TOO_OLD" else "txid"] = failure["version"]
    if of_write:
        reply["outcome"] = "unknown" if failure["outcome_unknown"] else "refused"
    return reply


class UnaryClient(Client):
    def __init__(self, context: Context, workload: Workload, node: str) -> None:
        super().__init__(context, workload, node)
        self._here = UnaryConnection(context, node)


# Each kind of client, and how many pauses it takes between steps.
UNARY_KINDS: list[tuple[Callable[[Client], None], int]] = [
    (Client.write_and_read_back, 2),
    (Client.duplicate, 8),
    (Client.look_up, 8),
    (Client.transact, 8),
    (Client.read_linearizable, 4),
    (Client.read_committed, 4),
    (Client.poll, 2),
    (Client.ambush_read, 1),
]
