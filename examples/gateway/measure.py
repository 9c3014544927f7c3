"""Measures what one process pays a second through each interface, on a demo of its own.

It fails unless every payment was made exactly once. With --look-ups, it times those instead.
"""

import argparse
import http.client
import io
import json
import random
import re
import shlex
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, redirect_stdout
from pathlib import Path

import pay

HERE = Path(__file__).resolve().parent
TIDEMARK = HERE / "../../bin/tidemark"
PAYEES = [f"bank-{n % 179}/{n}" for n in range(9999)]
FUNDS = 10**15


class Demo:
    def __init__(self, folder: Path, nodes: int, port: int, running: ExitStack) -> None:
        self.folder, self.port, self.running = folder, port, running
        self.paid = 0
        self.start(f"demo --idle --nodes {nodes} --base-port {port + 1}", "Ctrl-C")
        self.run("cert issue alder")
        accounts = [{"account": name, "currency": "EUR", "balance": 0} for name in PAYEES]
        accounts.append({"account": "alder/ops", "currency": "EUR", "balance": FUNDS})
        self.run("call ledger.open -", json.dumps({"accounts": accounts}))
        self.start_gateway()

    def start(self, command: str, ready: str) -> subprocess.Popen[bytes]:
        log = self.folder / f"{command.split()[0]}.log"
        with log.open("w") as out:
            words = [TIDEMARK, *shlex.split(command)]
            process = subprocess.Popen(words, cwd=self.folder, stdout=out, stderr=out)
        self.running.callback(process.wait)
        self.running.callback(process.terminate)
        while ready not in log.read_text():
            if process.poll() is not None:
                sys.exit(log.read_text())
            time.sleep(0.05)
        return process

    def start_gateway(self) -> None:
        self.gateway = self.start(f"gateway --as alder --port {self.port}", "alder.token")

    def run(self, command: str, given: str = "") -> str:
        words = [TIDEMARK, *shlex.split(command)]
        return subprocess.check_output(words, cwd=self.folder, input=given, text=True)

    def leader(self) -> str:
        return re.findall(r'"leader":"([^"]+)"', self.run("status --json"))[0]

    def payments(self, count: int) -> Path:
        """A few payees are far busier than the rest."""
        file = self.folder / "calls.jsonl"
        today = time.strftime("%F", time.gmtime())
        with file.open("w") as out:
            for _ in range(count):
                payee = PAYEES[int(len(PAYEES) * random.random() ** 4)]
                transfer = {"from": "alder/ops", "to": payee, "amount": 1, "currency": "EUR"}
                call = {"request_id": f"{today}/{uuid.uuid4()}", "procedure": "ledger.transfer"}
                print(json.dumps(call | {"arguments": transfer}), file=out)
        self.paid += count
        return file

    def require_paid_once(self) -> None:
        query = """query ledger.account '{"account": "alder/ops"}' --view linearizable --json"""
        taken = FUNDS - json.loads(self.run(query))["result"]["balance"]
        if taken != self.paid:
            sys.exit(f"{self.paid} payments took {taken}")


@contextmanager
def timed(name: str, count: int) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{name}: {count / (time.monotonic() - start):,.0f} a second", flush=True)


def through_gateway(
    demo: Demo, name: str, program: str, count: int, faults: list[Callable[[], object]]
) -> None:
    """The faults come at even steps. The time is from the program's start to its last payment."""
    options = f"--port {demo.port} --token-file .demo/certs/alder.token --books books"
    (demo.folder / "books").unlink(missing_ok=True)
    words = shlex.split(f"{program} alder/ops {options}")
    steps = {count * (i + 1) // (len(faults) + 1): fault for i, fault in enumerate(faults)}
    with (
        demo.payments(count).open() as calls,
        subprocess.Popen(words, cwd=demo.folder, stdin=calls, stdout=subprocess.PIPE) as payer,
    ):
        assert payer.stdout
        with timed(name, count):
            for number in range(count):
                if not payer.stdout.readline().endswith(b" paid\n"):
                    sys.exit(f"{name}: a payment failed")
                steps.get(number, int)()
        with timed("  then it reconciles", count):
            if not payer.stdout.read().startswith(b"reconciled %d " % count):
                sys.exit(f"{name} did not reconcile")
    demo.require_paid_once()


def node_as(demo: Demo, identity: str) -> pay.Gateway:
    """Stands in for the gateway, and asks one node with no failover."""
    certs = demo.folder / ".demo/certs"
    tls = ssl.create_default_context(cafile=certs / "ca.pem")
    tls.load_cert_chain(certs / f"{identity}.pem", certs / f"{identity}.key")
    url = json.loads((demo.folder / ".demo/cluster.json").read_text())["nodes"][:2][-1]["url"]

    class Node(pay.Gateway):
        def ask(self, path: str, body: bytes | None = None) -> pay.Json:
            connection = http.client.HTTPSConnection(url.removeprefix("https://"), context=tls)
            connection.request("POST", f"/v1/{path}", body)
            with connection.getresponse() as response:
                return json.load(response)

    return Node(0, "")


def straight_to_a_node(demo: Demo, count: int) -> None:
    with (
        open(demo.payments(count), "rb", buffering=pay.LIST_BYTES) as calls,
        timed("Python, straight to a node", count),
        redirect_stdout(io.StringIO()),
    ):
        for _ in pay.pay_all(node_as(demo, "alder"), calls):
            pass
    demo.require_paid_once()


def rates(demo: Demo, count: int) -> None:
    python, node = f"'{sys.executable}' '{HERE}/pay.py'", f"node '{HERE}/pay.mjs'"
    through_gateway(demo, "Python, on cold processes", python, count, [])
    through_gateway(demo, "Python", python, count, [])
    through_gateway(demo, "Node.js", node, count, [])
    straight_to_a_node(demo, count)
    leader = demo.leader()
    faults: list[Callable[[], object]] = [
        lambda: demo.run(f"fault kill {leader}"),
        lambda: (demo.gateway.kill(), demo.gateway.wait(), demo.start_gateway()),
    ]
    through_gateway(demo, "Python, through a lost leader and gateway", python, count, faults)


def look_ups(demo: Demo, count: int) -> None:
    """Pays in batches of 1,000, each payment with its own reference, and then finds some."""
    gateway = pay.Gateway(demo.port, (demo.folder / ".demo/certs/alder.token").read_text())
    transfer = (
        '{"procedure": "ledger.transfer", "arguments": {"from": "alder/ops", "to": "%s",'
        ' "amount": 1, "currency": "EUR", "reference": "%036x"}}'
    )

    def pay_from(first: int) -> None:
        calls = ",".join(
            transfer % (PAYEES[n % len(PAYEES)], n) for n in range(first, first + 1000)
        )
        line = f'{{"request_id": "{first}", "procedure": "ledger.batch", "arguments": '
        line += f'{{"calls": [{calls}]}}}}'
        gateway.pay([pay.Call(line.encode(), {"request_id": first})])

    with (
        timed("Paid in batches", count),
        redirect_stdout(io.StringIO()),
        ThreadPoolExecutor(32) as threads,
    ):
        demo.paid += 1000 * len(list(threads.map(pay_from, range(0, count, 1000))))
    demo.require_paid_once()
    with timed("  the index follows", count):
        while gateway.ask("query/ledger.payment", b'{"reference": "none"}')["result"]["more"]:
            time.sleep(1)
    demo.run("cert issue auditor --role auditor")
    for name, reader in (("The payer", gateway), ("An auditor", node_as(demo, "auditor"))):
        millis = []
        for n in random.sample(range(count), 500):
            start = time.monotonic()
            page = reader.ask("query/ledger.payment", b'{"reference": "%036x"}' % n)["result"]
            millis.append(1000 * (time.monotonic() - start))
            if [each["to"] for each in page["payments"]] != [PAYEES[n % len(PAYEES)]]:
                sys.exit(f"reference {n} gave {page}")
        first, middle, last = millis[0], statistics.median(millis), max(millis[1:])
        print(f"{name} looks up in {middle:.1f} ms; first {first:.0f}, slowest other {last:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--payments", type=int, default=500_000, help="for each interface")
    parser.add_argument("--nodes", type=int, default=7)
    parser.add_argument("--port", type=int, default=7390, help="the first of those that it uses")
    parser.add_argument("--look-ups", action="store_true", help="among so many payments")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as running:
        demo = Demo(Path(folder), options.nodes, options.port, running)
        (look_ups if options.look_ups else rates)(demo, options.payments)


if __name__ == "__main__":
    main()
