"""One HTTPS connection to one node, which records every exchange."""

import http.client
import itertools
import json
import ssl
import time
import uuid
from dataclasses import dataclass, replace
from typing import ClassVar
from urllib.parse import quote, urlencode, urlsplit

from verify.record import (
    ERRORS,
    MODELLED,
    NO_REPLY,
    PLAIN,
    Json,
    Op,
    RecordWriter,
    TxId,
    encode,
    request_id,
)
from verify.recorder import backup, proofs
from verify.recorder.bridge import Bridge
from verify.recorder.cluster import Cluster
from verify.recorder.knowledge import Knowledge

TIMEOUT = 12
STATUS_FIELDS = ("role", "term", "committed", "confirmed", "oldest_available")
BROKEN = (OSError, http.client.HTTPException)

connection_numbers = itertools.count(1)
_origin = time.monotonic()


def now() -> float:
    return time.monotonic() - _origin


@dataclass(frozen=True)
class Context:
    cluster: Cluster
    member: str
    identity: ssl.SSLContext
    outsider: ssl.SSLContext
    record: RecordWriter
    knowledge: Knowledge
    bridge: Bridge | None


class Token:
    """The headers by which one connection names itself, and acknowledges its last notice."""

    def __init__(self) -> None:
        self.headers = {"tidemark-client": uuid.uuid4().hex}

    def learn(self, op: Op) -> None:
        current = op.ask.get("view") == "current" and "at" not in op.ask
        if current and op.reply.get("error") in ("ROLLED_BACK", "LOST") and "txid" in op.reply:
            self.headers["tidemark-noticed"] = op.reply["txid"]


class Connection:
    """Reconnects, under a new number, after any failure. A request is never sent twice."""

    marks: ClassVar[Json] = {}

    def __init__(self, context: Context, node: str, identity: ssl.SSLContext | None = None) -> None:
        self.context = context
        self.node = node
        self.timeout = TIMEOUT
        self._identity = identity or context.identity
        self._http: http.client.HTTPConnection | None = None
        self._number = 0
        self._token = Token()

    def write(self, write: Json, wait: str, kind: str = "write") -> Op:
        if kind == "write":
            self.context.knowledge.sending(write)
        ask, arguments = {**write, "wait": wait}, write["args"]
        match write["op"]:
            case "put":
                method, path, body = "PUT", f"kv/{PLAIN}/{arguments['key']}", arguments["value"]
            case "delete":
                method, path, body = "DELETE", f"kv/{PLAIN}/{arguments['key']}", None
            case "commit":
                method, path, body = "POST", "commit", json.dumps(arguments)
            case procedure:
                method, path, body = "POST", f"call/{procedure}", json.dumps(arguments)
        return self._exchange(kind, ask, method, path, {"wait": wait}, body)

    def write_many(self, writes: list[Json]) -> list[Op]:
        """Records each call of one `POST /v1/calls` as a write of its own."""
        for write in writes:
            self.context.knowledge.sending(write)
        calls = [
            {"request_id": request_id(write), "procedure": write["op"], "arguments": write["args"]}
            for write in writes
        ]
        whole = Op("write", self.node, now(), now(), {}, NO_REPLY)
        if not self._send(whole, "POST", "calls", {}, json.dumps({"calls": calls})):
            return []
        ops = []
        replies = whole.reply["results"] if whole.ok else [whole.reply] * len(writes)
        for write, reply in zip(writes, replies, strict=True):
            http = ERRORS.get(reply["error"], 500) if whole.ok and "error" in reply else whole.http
            ask = write | {"wait": "committed"} | self.marks
            ops.append(replace(whole, ask=ask, http=http, reply=reply))
            self.context.record.add(ops[-1])
            self.context.knowledge.learn(ops[-1])
        return ops

    def look_up(self, request: str) -> Op:
        path = f"request/{quote(request, safe='')}"
        return self._exchange("lookup", {"request_id": request}, "GET", path, {})

    def cancel(self, request: str) -> Op:
        path = f"request/{quote(request, safe='')}/cancel"
        return self._exchange("cancel", {"request_id": request}, "POST", path, {})

    def back_up(self, keys: list[list[str]]) -> None:
        """Records the beginning of a backup as a linearizable read, and breaks it off."""
        start = now()
        try:
            connection = self._open()
            connection.request("GET", "/v1/backup")
            response = connection.getresponse()
            beginning = response.read(backup.BYTES_READ)
        except BROKEN:
            return
        finally:
            self.close()
        if response.status == 200 and beginning:
            found, reply = backup.as_read(beginning, keys)
            ask = {"via": "get", "keys": found, "view": "linearizable", "backup": True}
            self.context.record.add(Op("read", self.node, start, now(), ask, 200, reply))

    def read(self, ask: Json, kind: str = "read") -> Op:
        query: Json = {
            name: ask[name] for name in ("view", "at", "after", "limit", "next") if name in ask
        }
        match ask["via"]:
            case "kv":
                return self._exchange(kind, ask, "GET", "kv/" + "/".join(ask["keys"][0]), query)
            case "get":
                keys = [{"table": table, "key": encode(key)} for table, key in ask["keys"]]
                return self._exchange(kind, ask, "POST", "get", query, json.dumps({"keys": keys}))
            case "index":
                path = f"index/{ask['range'][0]}/l.payee/{ask['payee']}"
                return self._exchange(kind, ask, "GET", path, query)
            case _:
                table, query["from"], query["to"] = ask["range"]
                return self._exchange(kind, ask, "GET", f"scan/{table}", query)

    def query(self, ask: Json, kind: str = "query") -> Op:
        path, view = f"query/{ask['query']}", {"view": ask["view"]}
        return self._exchange(kind, ask, "POST", path, view, json.dumps(ask["args"]))

    def traffic(self, caller: str) -> Op:
        return self._exchange("traffic", {"caller": caller}, "GET", "status", {"traffic": "true"})

    def history(self, table: str, key: str, at: str | None = None) -> Op:
        start = {"at": at} if at else {}
        ask = {"table": table, "key": key} | start
        return self._exchange("history", ask, "GET", f"history/{table}/{key}", start | {"limit": 5})

    def pin(self, at: str) -> Op:
        return self._exchange("pin", {"at": at}, "POST", "pins", {"at": at})

    def renew(self, pin: Op) -> Op:
        ask = pin.ask | {"pin_id": pin.reply["pin_id"]}
        return self._exchange("pin", ask, "PUT", f"pins/{ask['pin_id']}", {})

    def tx(self, txid: TxId, wait: bool = False, final: bool = False) -> Op:
        ask = {"txid": str(txid), "wait": wait, "final": final}
        return self._exchange("tx", ask, "GET", f"tx/{txid}", {"wait": "final"} if wait else {})

    def fate(self, txid: TxId) -> Op:
        return self._exchange("fate", {"txid": str(txid)}, "GET", f"tx/{txid}", {})

    def head(self) -> Op:
        return self._exchange("head", {}, "GET", "head", {})

    def receipt(self, txid: TxId) -> Op:
        return self._exchange("receipt", {"of": str(txid)}, "GET", f"receipts/{txid}", {})

    def status(self) -> Op:
        return self._exchange("node", {}, "GET", "status", {})

    def digest(self, at: str) -> Op:
        return self._exchange("digest", {"at": at}, "GET", "digest", {"at": at})

    def feed(self, after: str | None, whole: bool) -> http.client.HTTPResponse:
        """Opens the feed, which the caller reads and records."""
        query = {} if whole else {"tables": ",".join(MODELLED)}
        query |= {"after": after} if after else {}
        connection = self._open()
        connection.request("GET", f"/v1/feed?{urlencode(query)}")
        return connection.getresponse()

    def close(self) -> None:
        if self._http:
            self._http.close()
        self._http = None

    def _open(self) -> http.client.HTTPConnection:
        if self._http is None or self._http.sock is None:
            address = urlsplit(self.context.cluster.nodes[self.node]["url"]).netloc
            self._http = http.client.HTTPSConnection(
                address, timeout=self.timeout, context=self._identity
            )
            self._number, self._token = next(connection_numbers), Token()
            self._http.connect()
        return self._http

    def _send(self, op: Op, method: str, path: str, query: Json, body: str | None) -> bool:
        """Fills in the reply. If it returns false, nothing was sent and there is none to record."""
        try:
            connection = self._open()
        except BROKEN:
            self.close()
            time.sleep(0.2)
            return False
        ask = op.ask
        headers = {"Idempotency-Key": request_id(ask)} if "op" in ask and request_id(ask) else {}
        headers |= self._token.headers
        op.connection, op.start = self._number, now()
        try:
            connection.request(method, f"/v1/{path}?{urlencode(query)}".rstrip("?"), body, headers)
            response = connection.getresponse()
            op.reply, op.http = _parse(response.read()), response.status
        except BROKEN as error:
            op.reply = {"broken": repr(error)}
            self.close()
        op.end = now()
        return True

    def _exchange(
        self, kind: str, ask: Json, method: str, path: str, query: Json, body: str | None = None
    ) -> Op:
        op = Op(kind, self.node, now(), now(), ask | self.marks, NO_REPLY)
        if not self._send(op, method, path, query, body):
            return op
        self._token.learn(op)
        if kind == "node" and op.ok:
            op.reply = {name: op.reply.get(name) for name in STATUS_FIELDS}
        if kind == "traffic" and op.ok:
            op.reply = {"identities": [each["name"] for each in op.reply["traffic"]["identities"]]}
        if kind == "head" and op.ok:
            op.reply = proofs.head_claims(op.reply["note"])
        if kind == "receipt" and op.ok:
            op.reply = proofs.receipt_claims(op.reply)
        self.context.record.add(op)
        self.context.knowledge.learn(op)
        return op


def _parse(body: bytes) -> Json:
    try:
        return dict(json.loads(body))
    except (ValueError, TypeError):
        return {"not_json": body[:200].decode("latin-1")}
