"""One run: opens accounts, starts the clients and any faults, and settles."""

import random
import secrets
import ssl
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from verify.record import Json, RecordWriter
from verify.recorder.bridge import Bridge
from verify.recorder.clients import BACKUP_KIND, KINDS, Client
from verify.recorder.cluster import Cluster, SetupError
from verify.recorder.connection import Connection, Context, now
from verify.recorder.day import DAY_KINDS, Day, DayClient
from verify.recorder.faults import Faults
from verify.recorder.gateway import GATEWAY_KINDS, Gateway, GatewayUser
from verify.recorder.java_clients import JAVA_KINDS, JavaUser
from verify.recorder.knowledge import Knowledge
from verify.recorder.queries import QUERY_KINDS, Inquirer, lapsing_accounts, lapsing_holds
from verify.recorder.receipts import RECEIPT_KINDS, Collector
from verify.recorder.restore import carry_over
from verify.recorder.settle import Settlement
from verify.recorder.unary import UNARY_KINDS, UnaryClient
from verify.recorder.workload import Workload

OPENING_SECONDS = 60


@dataclass(frozen=True)
class Plan:
    seconds: float
    pause: float
    settle: float
    digest: bool
    backups: bool
    faults: list[str]
    seed: int
    java: bool
    restored: Path | None


def run(cluster: Cluster, plan: Plan, path: Path) -> None:
    member = f"v{secrets.token_hex(4)}"
    partner, outsider = f"{member}p", f"{member}o"
    identity, partners_identity = cluster.new_identity(member), cluster.new_identity(partner)
    outsiders_identity = cluster.new_identity(outsider)
    operator = cluster.new_identity(f"{member}-operator", "operator")
    day = Day(f"{member}d", cluster.new_identity(f"{member}d"), operator)
    with ExitStack() as stack:
        record = stack.enter_context(closing(RecordWriter(path, list(cluster.nodes), now())))
        record.copy = [] if plan.restored else None
        bridge = None
        if plan.java:
            bridge = stack.enter_context(closing(Bridge(cluster.files_of(member))))
        context = Context(
            cluster, member, identity, outsiders_identity, record, Knowledge(), bridge
        )
        workload = Workload(member, partner, outsider, day)
        _commit_as(context, cluster.admin(), workload.tallies.opening(), "setup")
        _commit_as(context, partners_identity, workload.grant())
        _commit_as(context, cluster.admin(), workload.opening())
        _await_grant(context, workload)
        _commit_as(context, operator, day.opening(), "day")
        _commit_as(context, cluster.admin(), lapsing_accounts(outsider), "setup")
        for hold in lapsing_holds(outsider, plan.seconds):
            _commit_as(context, outsiders_identity, hold, "setup")
        print(f"ready, as {member}", file=sys.stderr)
        if plan.restored:
            half = replace(plan, seconds=plan.seconds / 2)
            _drive(context, workload, half)
            point = context.knowledge.just_committed()
            print(f"{now():7.1f} destroy the cluster, and restore to {point}", file=sys.stderr)
            _drive(context, workload, half)
            context, plan = carry_over(context, workload, point, plan.restored), half
        try:
            _drive(context, workload, plan)
        finally:
            print(f"{now():7.1f} settling", file=sys.stderr)
            Settlement(context, workload, plan.settle).run(plan.digest)


def _commit_as(
    context: Context, identity: ssl.SSLContext, write: Json, kind: str = "write"
) -> None:
    deadline = now() + OPENING_SECONDS
    while True:
        node = random.choice(list(context.cluster.nodes))
        op = Connection(context, node, identity).write(write, "committed", kind)
        if op.reply.get("status") == "Committed":
            if kind == "write":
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

    plain = [*KINDS, BACKUP_KIND] if plan.backups else KINDS
    users = [(Client, plain), (Inquirer, QUERY_KINDS), (Collector, RECEIPT_KINDS)]
    users += [(JavaUser, JAVA_KINDS), (UnaryClient, UNARY_KINDS)] if plan.java else []
    clients = [
        (user(context, workload, node), *kind)
        for user, kinds in users
        for node in context.cluster.nodes
        for kind in kinds
    ] + [
        (DayClient(context, workload.day, node), *kind)
        for node in context.cluster.nodes
        for kind in DAY_KINDS
    ]
    with ExitStack() as stack:
        chores = []
        if plan.java:
            gateway = stack.enter_context(closing(Gateway(context)))
            clients += [(GatewayUser(context, workload, gateway), *kind) for kind in GATEWAY_KINDS]
            chores.append(gateway.kill_repeatedly)
        pool = stack.enter_context(ThreadPoolExecutor(len(clients) + len(chores)))
        running = [pool.submit(repeat, *client) for client in clients]
        running += [pool.submit(chore, stop_clients) for chore in chores]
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
