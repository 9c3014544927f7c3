"""Checks a cluster against its promises. Exits 1 if one is broken, and 2 if it could not tell."""

import argparse
import json
import sys
import time
from pathlib import Path

from verify import record
from verify.checker import judge
from verify.recorder.cluster import Cluster, SetupError
from verify.recorder.faults import FAULTS
from verify.recorder.run import Plan, run


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m verify", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    live = verbs.add_parser("run", help="drive a cluster, then judge the record")
    live.add_argument("cluster", type=Path, help="its cluster.json")
    live.add_argument("--seconds", type=float, default=60, help="default: 60")
    live.add_argument("--record", type=Path, help="default: out/verify-TIME.jsonl.gz")
    live.add_argument("--pause-ms", type=float, default=40, help="between a client's steps")
    live.add_argument("--settle", type=float, default=180, help="seconds allowed for finality")
    live.add_argument("--digest", action="store_true", help="hash every replica at the end")
    live.add_argument("--no-java", action="store_true", help="leave out the Java client")
    live.add_argument("--seed", type=int, default=0, help="for the choice of faults")
    live.add_argument(
        "--faults", nargs="+", default=[], choices=["all", *FAULTS], help="on a local demo only"
    )
    verbs.add_parser("check", help="judge a record").add_argument("record", type=Path)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    path = arguments.record or Path(f"out/verify-{int(time.time())}.jsonl.gz")
    try:
        if arguments.verb == "run":
            path.parent.mkdir(parents=True, exist_ok=True)
            plan = Plan(
                seconds=arguments.seconds,
                pause=arguments.pause_ms / 1000,
                settle=arguments.settle,
                digest=arguments.digest,
                faults=list(FAULTS) if "all" in arguments.faults else arguments.faults,
                seed=arguments.seed,
                java=not arguments.no_java,
            )
            run(Cluster.load(arguments.cluster), plan, path)
        nodes, ops = record.load(path)
    except (SetupError, OSError, ValueError) as error:
        print(f"verify: {error}", file=sys.stderr)
        return 2
    verdict = judge(nodes, ops)
    print(verdict.report())
    print(json.dumps({"record": str(path), **verdict.summary()}))
    return 1 if verdict.broken() else 0


if __name__ == "__main__":
    sys.exit(main())
