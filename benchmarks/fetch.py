"""Times `towline fetch` of an ensemble over a limited link, against the slower of that link and the disk.

.venv/bin/python benchmarks/fetch.py [--members N] [--megabytes N] [--link-mb-s N] [--rtt-ms N]

Each member writes history files of its own, and all have one shared input of the same size.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from benchmarks.disk_rate import disk_bytes_s
from tests.support.lab import running_lab, site, trace

SCRIPT = "for n in 1 2 3 4; do head -c $0 /dev/urandom > history$n.nc; done; b2sum *.nc > sums"


def home_across_the_link(lab, home):
    """The lab's own home leads clients to every gateway by a Unix socket, past the links."""
    shutil.copytree(lab.home / "credentials", home / "credentials")
    lines = (lab.home / "deployment.toml").read_text()
    (home / "deployment.toml").write_text(re.sub(r', entry = "unix:[^"]*"', "", lines))
    return {**lab.env, "TOWLINE_HOME": str(home), "XDG_STATE_HOME": str(home / "state")}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=6)
    parser.add_argument("--megabytes", type=int, default=300)
    parser.add_argument("--link-mb-s", type=float, default=125)
    parser.add_argument("--rtt-ms", type=float, default=20)
    args = parser.parse_args()
    link_bytes_s, towline = args.link_mb_s * 1e6, Path(sys.executable).with_name("towline")
    sites = [site(name, uplink_bytes_s=2e9) for name in ("kestrel", "marlin")]
    sites.append(site("desk", uplink_bytes_s=link_bytes_s))
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        (top / "in").mkdir()
        (top / "in/grid.nc").write_bytes(os.urandom(args.megabytes * 10**6))
        with running_lab(top / "lab", trace(*sites, rtt_ms=args.rtt_ms, link_bytes_s=2e9)) as lab:
            options = "-n", 1, "--array", f"1-{args.members}", "--site", "kestrel,marlin"
            lab.towline("submit", *options, "--", "sh", "-c", SCRIPT, args.megabytes * 250_000, cwd=top / "in")
            lab.towline("wait", ids := f"1-{args.members}")
            needed_bytes = (args.members + 1) * args.megabytes * 1e6
            limit_s = max(needed_bytes / link_bytes_s, 2 * args.members * args.megabytes * 1e6 / disk_bytes_s(top))
            env = home_across_the_link(lab, top / "home")
            for what in ("first", "repeated"):
                began_s = time.monotonic()
                done = lab.run_at("desk", [towline, "fetch", ids, top / "out"], env=env, timeout_s=900)
                assert done.returncode == 0, done.stderr
                took_s, sent = time.monotonic() - began_s, re.search(r"[\d,.]+ MB", done.stderr)
                share = f", {limit_s / took_s:.0%} of the limit" * (what == "first")
                print(f"the {what} fetch took {took_s:.2f} s for {sent[0] if sent else 'all'}{share}")
        for member in (top / "out").iterdir():
            subprocess.run(["b2sum", "--quiet", "-c", "sums"], cwd=member, check=True)


if __name__ == "__main__":
    main()
