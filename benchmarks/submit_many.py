"""Times `towline submit` of many members, each with a small folder of its own, and what they then cost idle stores.

.venv/bin/python benchmarks/submit_many.py [--members N] [--files N] [--idle-s N]

The lab has three sites, 20 ms apart. The members may use two, whose queues grant nothing, so the stores only keep the
inputs. The third runs one short job before the submission, and again once the members have been cancelled.
"""

import argparse
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from tests.support.lab import running_lab, site, trace


def make_members(top, members, files):
    rng = random.Random(1)
    (top / "shared").mkdir(parents=True)
    (top / "shared/grid.nc").write_bytes(rng.randbytes(8 << 20))
    shutil.copy("/bin/true", top / "shared/model")
    for member in range(1, members + 1):
        (folder := top / f"member{member}").mkdir()
        for name in ("grid.nc", "model"):
            (folder / name).symlink_to(f"../shared/{name}")
        for number in range(files):
            (folder / f"data{number}").write_text(f"&settings seed = {rng.random()} /\n" * rng.randint(1, 40))


def cpu_s(lab, module):
    commands = ((each, " ".join(each.info["cmdline"] or ())) for each in psutil.process_iter(["cmdline"]))
    return sum(
        sum(each.cpu_times()[:2]) for each, text in commands if f"-m {module} " in text and str(lab.home) in text
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=5000)
    parser.add_argument("--files", type=int, default=3)
    parser.add_argument("--idle-s", type=float, default=30)
    parser.add_argument("--profile", help="write the client's profile here")
    args = parser.parse_args()
    sites = [site(name, wait_s=(3000, 3001)) for name in ("kestrel", "marlin")] + [site("osprey")]
    with tempfile.TemporaryDirectory() as name, running_lab(Path(name, "lab"), trace(*sites, rtt_ms=20)) as lab:
        make_members(top := Path(name, "in"), args.members, args.files)

        def idle_cores():
            time.sleep(3)
            before_s = cpu_s(lab, "towline.store")
            time.sleep(args.idle_s)
            return (cpu_s(lab, "towline.store") - before_s) / args.idle_s

        def short_job_core_s():
            before_s = cpu_s(lab, "towline.store")
            options = "-n", 1, "--site", "osprey", "--checkpoint-every", "2s"
            lab.towline("run", *options, "--", "sleep", 18, cwd=top / "shared")
            return cpu_s(lab, "towline.store") - before_s

        first_job_s, empty_cores = short_job_core_s(), idle_cores()
        profiling = [sys.executable, "-m", "cProfile", "-o", args.profile] if args.profile else []
        command = [*profiling, Path(sys.executable).with_name("towline"), "submit", "-n", "1", "--array"]
        command += [f"1-{args.members}", "--input", "member{member}", "--site", "kestrel,marlin", "--", "./model"]
        began_s, stores_s, leader_s = time.monotonic(), cpu_s(lab, "towline.store"), cpu_s(lab, "towline.coordinator")
        done = subprocess.run(command, cwd=top, env=lab.env, capture_output=True, text=True)
        took_s = time.monotonic() - began_s
        assert len(done.stdout.split()) == args.members, done.stderr
        stores_s, leader_s = cpu_s(lab, "towline.store") - stores_s, cpu_s(lab, "towline.coordinator") - leader_s
        full_cores = idle_cores()
        ids = done.stdout.split()
        for member in (1, args.members // 2, args.members):
            lab.towline("fetch", ids[member - 1], out := Path(name, f"out{member}"))
            subprocess.run(["diff", "-r", out, top / f"member{member}"], check=True)
        lab.towline("cancel", f"{ids[0]}-{ids[-1]}")
        idle_cores()
        print(f"a job of 18 s costs the stores {first_job_s:.1f} core-s before, and {short_job_core_s():.1f} after")
        print(f"the stores took {stores_s:.1f} core-s, and the coordinator {leader_s:.1f}")
        print(f"idle stores use {empty_cores:.3f} cores before, and {full_cores:.3f} after")
        print(f"{args.members} members were submitted in {took_s:.2f} s")


if __name__ == "__main__":
    main()
