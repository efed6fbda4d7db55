"""The main job on separate machines: members of many nodes, through wall limits and notices, with every result checked.

docs/performance/ensemble.md has the recipe. Run it with the Python of the release that is to be measured.
"""

import argparse
from pathlib import Path

from benchmarks.wide_ensemble import deployment, machine, users
from benchmarks.wide_ensemble.timetable import Layout, lay_out


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    prepare = verbs.add_parser("prepare", help="write the home, which is then copied to every machine")
    prepare.add_argument(
        "--prefix", required=True, help="machines are PREFIX1, PREFIX2, ...: each site's hosts, then nodes"
    )
    prepare.add_argument("--hosts", type=int, default=2, help="long-lived, at each site")
    prepare.add_argument("--pilots", type=int, default=4, help="at each site")
    prepare.add_argument("--nodes", type=int, default=8, help="in each pilot")
    prepare.add_argument("--slots", type=int, default=64, help="on each node")
    serve = verbs.add_parser("machine", help="run this machine's daemons or pilots; start it again after a power loss")
    serve.add_argument("--name", required=True)
    serve.add_argument("--disk", type=Path, required=True, help="for its copy of the home, and its data")
    serve.add_argument("--start", type=float, required=True, help="the Unix time at which the timetable begins")
    submit = verbs.add_parser("users", help="submit the ensemble, wait, check and report")
    submit.add_argument("--program", type=Path, required=True, help="benchmarks/programs/member.c, compiled")
    submit.add_argument("--members", type=int, default=8)
    submit.add_argument("--ranks", type=int, default=512)
    submit.add_argument("--rank-mb", type=int, default=4)
    submit.add_argument("--steps", type=int, default=1600)
    submit.add_argument("--step-ms", type=int, default=200, help="the ranks sleep, so a node may have many to a core")
    submit.add_argument("--stories", action="store_true", help="print each member's history")
    for verb in (prepare, serve, submit):
        verb.add_argument("home", type=Path)
    args = parser.parse_args()
    if args.verb == "prepare":
        deployment.write_home(args.home, lay_out(args.prefix, args.hosts, args.pilots, args.nodes, args.slots))
    elif args.verb == "machine":
        machine.run(args.home, Layout.load(args.home), args.name, args.disk, args.start)
    else:
        users.run(args)


main()
