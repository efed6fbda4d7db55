"""Simulates the full ensemble with two long-lived hosts a site, for several rates at which a host can copy.

.venv/bin/python -m benchmarks.two_hosts [GBIT_S ...]

Every copy passes the hosts, so they limit a site's uplink. The batch sites' nodes write their cuts to a shared file
system. The pool has none, so there the hosts limit the storage too.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from towline.sim.simulate import simulate
from towline.sim.trace import load_trace

HOSTS = 2


def run(host_gbit_s):
    trace, most_bytes_s = load_trace(Path(__file__).parent / "traces/ensemble.json"), HOSTS * host_gbit_s * 1e9 / 8
    for site in trace.sites:
        site.uplink_bytes_s = min(site.uplink_bytes_s, most_bytes_s)
        if site.kind == "on_demand":
            site.storage_bytes_s = min(site.storage_bytes_s, most_bytes_s)
    return simulate(trace).summary


def main():
    rates = [float(word) for word in sys.argv[1:]] or [14, 25, 50, 1000]
    with ProcessPoolExecutor() as pool:
        for rate, summary in zip(rates, pool.map(run, rates), strict=True):
            print(f"{rate:g} Gbit/s a host: {summary.makespan_s / 3600:.1f} h, {summary.wan_bytes / 1e12:.0f} TB")


if __name__ == "__main__":
    main()
