"""One run: opens accounts, starts the clients and any faults, and settles."""

import random
import secrets
import ssl
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from verify.record import Json, RecordWriter
from verify.recorder.bridge import Bridge
from verify.recorder.clients import KINDS, Client
from verify.recorder.cluster import Cluster, SetupError
from verify.recorder.connection import Connection, Context, now
from verify.recorder.faults import Faults
from verify.recorder.java_clients import JAVA_KINDS, JavaUser
from verify.recorder.knowledge import Knowledge
from verify.recorder.settle import Settlement
from verify.recorder.workload import Workload

OPENING_SECONDS = 60


@dataclass(frozen=True)
class Plan:
    seconds: float
    pause: float
    settle: float
    digest: bool
    faults: list[str]
    seed: int
    java: bool


def run(cluster: Cluster, plan: Plan, path: Path) -> None:
    member = f"v{secrets.token_hex(4)}"
    partner = f"{member}p"
    identity, partners_identity = cluster.new_member(member), cluster.new_member(partner)
    with ExitStack() as stack:
        record = stack.enter_context(closing(RecordWriter(path, list(cluster.nodes), now())))
        bridge = None
        if plan.java:
            bridge = stack.enter_context(closing(Bridge(cluster.files_of(member))))
        context = Context(cluster, member, identity, record, Knowledge(), bridge)
        workload = Workload(member, partner)
        _commit_as(context, partners_identity, workload.grant())
        _commit_as(context, cluster.admin(), workload.opening())
        _await_grant(context, workload)
        print(f"ready, as {member}", file=sys.stderr)
        try:
            _drive(context, workload, plan)
        finally:
            print(f"{now():7.1f} settling", file=sys.stderr)
            Settlement(context, workload, plan.settle).run(plan.digest)


def _commit_as(context: Context, identity: ssl.SSLContext, write: Json) -> None:
    deadline = now() + OPENING_SECONDS
    while True:
        node = random.choice(list(context.cluster.nodes))
        op = Connection(context, node, identity).write(write, "committed")
        if op.reply.get("status") == "Committed":
            context.knowledge.keep_from_resending(write)
            return
        if now() > deadline:
            raise SetupError(f"could not open the accounts: {op}")


def _await_grant(context: Context, workload: Workload) -> None:
    """A node that does not yet have the grant would rightly forbid reading the partner's rows."""
    deadline = now() + OPENING_SECONDS
    ask = workload.transaction_read() | {"view": "linearizable"}
    for node in context.cluster.nodes:
        while not Connection(context, node).read(ask).ok:
            if now() > deadline:
                raise SetupError(f"{node} serves no reads")


def _drive(context: Context, workload: Workload, plan: Plan) -> None:
    stop_faults, stop_clients = threading.Event(), threading.Event()

    def repeat(client: Any, step: Callable[[Any], None], pauses: int) -> None:
        while not stop_clients.wait(random.uniform(0, 2 * pauses * plan.pause)):
            step(client)

    clients = [
        (user(context, workload, node), *kind)
        for user, kinds in ((Client, KINDS), (JavaUser, JAVA_KINDS if plan.java else []))
        for node in context.cluster.nodes
        for kind in kinds
    ]
    with ThreadPoolExecutor(len(clients)) as pool:
        running = [pool.submit(repeat, *client) for client in clients]
        timer = threading.Timer(plan.seconds, stop_faults.set)
        timer.start()
        try:
            if plan.faults:
                Faults(context, workload, plan.seed).run(plan.faults, stop_faults)
            stop_faults.wait()
        finally:
            timer.cancel()
            stop_clients.set()
    for client in running:
        client.result()
