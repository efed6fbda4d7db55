"""The main job on separate machines: members of many nodes, through wall limits and notices, with every result checked.

docs/performance/ensemble.md has the recipe. Run it with the Python of the release that is to be measured.
"""

import argparse
from pathlib import Path

from benchmarks.wide_ensemble import deployment, machine, report, users, wire
from benchmarks.wide_ensemble.timetable import LISTED_AFTER_S, Layout, lay_out


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)

    def add_verb(name, purpose):
        verb = verbs.add_parser(name, help=purpose)
        verb.add_argument("home", type=lambda text: Path(text).absolute())
        return verb

    prepare = add_verb("prepare", "write the home, which is then copied to every machine")
    prepare.add_argument("--prefix", required=True, help="the machines are PREFIX1, PREFIX2 and so on")
    prepare.add_argument("--sites", type=int, default=3, choices=[2, 3])
    prepare.add_argument("--hosts", type=int, default=2, help="at each site, with a store server and a gateway")
    prepare.add_argument("--computers", type=int, default=9, help="at each site: the machines that hold its nodes")
    prepare.add_argument("--pilots", type=int, default=14, help="at each site")
    prepare.add_argument("--nodes", type=int, default=8, help="in each pilot")
    prepare.add_argument("--slots", type=int, default=64, help="on each node")
    prepare.add_argument("--controls", type=int, default=3, help="further members, on pilots that never end")
    prepare.add_argument("--stretch", type=float, default=1, help="pilots live so many times as long")
    prepare.add_argument("--listed-after-s", type=float, default=LISTED_AFTER_S, help="from a pilot's beginning")
    prepare.add_argument("--seed", type=int, default=1, help="of the timetable")
    prepare.add_argument("--node-path", default="/var/tmp")

    serve = add_verb("machine", "run this machine's daemons or pilots; start it again after a power loss")
    measure = add_verb("wire", "on every host and computer at once: measure what plain TCP carries")
    save = add_verb("logs", "pack this machine's logs for the report")
    submit = add_verb("users", "submit the ensemble, wait, and save the results")
    for verb in (serve, measure):
        verb.add_argument("--name", required=True, help="of this machine")
        verb.add_argument("--start", type=float, required=True, help="a Unix time, the same on every machine")
    for verb in (serve, save):
        verb.add_argument("--disk", type=Path, required=True, help="for its copy of the home, and its data")
    for verb in (serve, measure, save, submit):
        verb.add_argument("--out", type=Path, required=True, help="for what the report needs")
    measure.add_argument("--source", required=True, help="the site that was drained, of two")
    submit.add_argument("--program", type=Path, required=True, help="benchmarks/programs/member.c, compiled")
    submit.add_argument("--at", type=float, default=0, help="a Unix time, 30 s after the timetable's start")
    submit.add_argument("--members", type=int, default=38)
    submit.add_argument("--ranks", type=int, default=512)
    submit.add_argument("--rank-mb", type=float, default=0.5)
    submit.add_argument("--steps", type=int, default=480)
    submit.add_argument("--step-ms", type=int, default=900, help="the ranks sleep, so a core can hold many")
    submit.add_argument("--most-s", type=float, default=900, help="stop waiting after so long")
    submit.add_argument("--move-after-s", type=float, help="drain the first member's site after so long")

    tell = add_verb("report", "check every result, and print where the time went")
    tell.add_argument("folder", type=Path, help="holds each machine's --out, under the machine's name")
    tell.add_argument("--story", action="append", default=[], metavar="JOB", help="print its history instead")
    return parser.parse_args()


def main():
    args = parse_arguments()
    layout = lay_out(args) if args.verb == "prepare" else Layout.load(args.home)
    match args.verb:
        case "prepare":
            deployment.write_home(args.home, layout, args.node_path)
        case "machine":
            machine.run(args.home, layout, args.name, args.disk, args.out, args.start)
        case "wire":
            wire.run(layout, args.source, args.name, args.out, args.start)
        case "logs":
            machine.save_logs(args.disk, args.out)
        case "users":
            users.run(args, layout)
        case "report":
            report.run(layout, args.folder, args.story)


main()
