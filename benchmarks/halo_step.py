"""Times a halo step of any shape (compute, then four messages a rank) under Towline and stock `mpiexec`, in turn.

.venv/bin/python benchmarks/halo_step.py                       8 ranks on this machine
.venv/bin/python benchmarks/halo_step.py --nodes 2             on two nodes of one site in the lab
.venv/bin/python benchmarks/halo_step.py --sites 2 --rtt-ms 20 across two sites
"""

import argparse

from message_report import add_options, report
from message_rig import in_the_lab, on_this_machine


def halo_steps(args, nodes):
    place = in_the_lab(args.sites, args.nodes, args.ranks // nodes, args.rtt_ms)
    with place if nodes > 1 else on_this_machine(args.ranks) as bench:
        bench.fills_nodes = args.full_nodes
        title = f"halo {args.bytes} B, {args.sites} x {args.nodes} nodes"
        arguments = ["halo", args.steps, args.compute_ms, args.bytes]
        yield from bench.compare(title, arguments, ["exchange_ms", "step_ms", "p99_ms", "max_ms"], args)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, default=8, help="in all; each needs a core")
    parser.add_argument("--sites", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=1, help="at each site")
    parser.add_argument("--rtt-ms", type=float, default=20)
    parser.add_argument("--compute-ms", type=float, default=40)
    parser.add_argument("--bytes", type=int, default=130_000)
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--full-nodes", action="store_true", help="a node has no core but its ranks'")
    add_options(parser)
    args = parser.parse_args()
    nodes = args.sites * args.nodes
    if args.ranks % nodes:
        parser.error(f"{args.ranks} ranks do not divide among {nodes} nodes")
    report(halo_steps(args, nodes), args)


if __name__ == "__main__":
    main()
