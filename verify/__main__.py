"""Checks a cluster against its promises.

Exits with 1 if a promise is broken, 2 if the run could not be made, and 3 if the run never
exercised a promise that --excuse does not name.
"""

import argparse
import json
import sys
import time
from pathlib import Path

from verify import record
from verify.checker import judge
from verify.checker.verdict import Promise, Verdict, exit_code
from verify.recorder.cluster import Cluster, SetupError
from verify.recorder.faults import FAULTS
from verify.recorder.run import Plan, run


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m verify", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    live = verbs.add_parser(
        "run",
        help="drive a cluster, then judge the record",
        description="Use a test cluster with certs/ca.key and the default request_retention. End "
        "your own faults before the run ends, and excuse no-majority, lost-disk and lost-majority, "
        "which are judged only under --faults. The promise backup needs --backups.",
        epilog="Exits with 1 on a violation, with 2 if the run could not be made, and with 3 if it "
        "never exercised a promise that --excuse does not name. It does not cover changes of "
        "members or clock drift, and does not verify the signatures on a receipt.",
    )
    live.add_argument("cluster", type=Path, help="its cluster.json")
    live.add_argument("--seconds", type=float, default=60, help="default: 60")
    live.add_argument(
        "--rounds",
        type=int,
        default=1,
        help="runs at most, until each promise has been exercised in one of them; default: 1",
    )
    live.add_argument("--record", type=Path, help="default: out/verify-TIME.jsonl.gz")
    live.add_argument("--pause-ms", type=float, default=40, help="between a client's steps")
    live.add_argument("--settle", type=float, default=180, help="seconds allowed for finality")
    live.add_argument("--digest", action="store_true", help="hash every replica at the end")
    live.add_argument("--backups", action="store_true", help="begin backups, and break them off")
    live.add_argument(
        "--no-java", action="store_true", help="leave out the Java client, gRPC and the gateway"
    )
    live.add_argument("--seed", type=int, default=0, help="for the choice of faults")
    live.add_argument(
        "--faults", nargs="+", default=[], choices=["all", *FAULTS], help="on a local demo only"
    )
    live.add_argument(
        "--restored",
        type=Path,
        metavar="CLUSTER",
        help="name an ID halfway, and go on with this cluster.json once you have restored to it",
    )
    again = verbs.add_parser("check", help="judge a record")
    again.add_argument("record", type=Path)
    for verb in (live, again):
        verb.add_argument(
            "--excuse",
            nargs="+",
            default=[],
            choices=[promise.label for promise in Promise],
            metavar="PROMISE",
            help="promises that this run is not meant to exercise",
        )
    return parser.parse_args()


def record_and_judge(arguments: argparse.Namespace, round_number: int) -> Verdict:
    path = arguments.record or Path(f"out/verify-{int(time.time())}.jsonl.gz")
    if round_number > 0:
        path = path.with_name(f"{round_number + 1}-{path.name}")
    if arguments.verb == "run":
        path.parent.mkdir(parents=True, exist_ok=True)
        plan = Plan(
            seconds=arguments.seconds,
            pause=arguments.pause_ms / 1000,
            settle=arguments.settle,
            digest=arguments.digest,
            backups=arguments.backups,
            faults=list(FAULTS) if "all" in arguments.faults else arguments.faults,
            seed=arguments.seed + round_number,
            java=not arguments.no_java,
            restored=arguments.restored,
        )
        run(Cluster.load(arguments.cluster), plan, path)
    verdict = judge(*record.load(path))
    print(verdict.report())
    print(json.dumps({"record": str(path), **verdict.summary()}))
    return verdict


def main() -> int:
    arguments = parse_arguments()
    rounds = arguments.rounds if arguments.verb == "run" else 1
    try:
        return exit_code((record_and_judge(arguments, n) for n in range(rounds)), arguments.excuse)
    except (SetupError, OSError, ValueError) as error:
        print(f"verify: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
