"""A checkpoint on one machine: its pause, the time until it is safe, and its restore. In turn with DMTCP and the disk.

taskset -c 0-2 .venv/bin/python -m benchmarks.until_safe [--processes 3] [--megabytes 512] [--rounds 3]

The processes rewrite all their memory without a break. A checkpoint of Towline's is safe once it counts, and one of
DMTCP's once it is synced. DMTCP runs if it is on PATH, and its files leave the page cache before its restore. The disk
takes the same bytes from direct writers, and gives them to direct readers.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from towline.client import Client

CUTS, REST_S = 5, 3  # a job takes a cut for its user at most every 2.5 s
SOURCE = Path(__file__).with_name("programs") / "pace.c"


def timed(call):
    time.sleep(REST_S)
    began_s = time.time()
    call()
    return began_s, time.time()


def figures(args, printed, cuts, stop, restored_s):
    assert printed.count("right") == args.processes, printed[-500:]
    notes = defaultdict(list)
    for _, seed, at_s, gap_s in (line.split() for line in printed.splitlines() if line.startswith("note ")):
        notes[seed].append((float(at_s), float(gap_s)))
    everyones = [note for each in notes.values() for note in each]
    running_s = max(min(at_s for at_s, _ in each if at_s > restored_s) for each in notes.values())
    return {
        "pause": [max(gap for at, gap in everyones if began - 0.1 < at < ended + 0.5) for began, ended in cuts],
        "first safe": [cuts[0][1] - cuts[0][0]],
        "safe": [ended - began for began, ended in cuts],
        "stopped": [stop[1] - stop[0]],
        "restore": [running_s - restored_s],
    }


def towline(top, args):
    def run(*words):
        env = os.environ | {"TOWLINE_HOME": str(top / "home")}
        options = {
            "cwd": top / "in",
            "env": env,
            "stdin": subprocess.DEVNULL,
            "stderr": subprocess.DEVNULL,
            "text": True,
        }
        return subprocess.check_output(["towline", *map(str, words)], **options)

    job = run("submit", "-n", args.processes, "--checkpoint-every", "1h", "--", "./pace", args.megabytes, "end").strip()
    try:
        with Client(top / "home") as client:
            with contextlib.closing(client.follow([job])) as pieces:
                next(piece for piece in pieces if b"ready" in getattr(piece, "data", b""))
            cuts = [timed(lambda: client.checkpoint([job])) for _ in range(CUTS)]
            stop = timed(lambda: client.hold([job]))
            restored_s = timed(lambda: client.release([job]))[0]
            while client.status(job).state != "running":
                time.sleep(0.2)
            time.sleep(1)
            (top / "end").touch()
            run("put", job, top / "end")
            client.wait([job])
        for log in (top / "home").rglob("*.log") if args.steps else ():
            steps = (json.loads(line)["steps_s"] for line in log.read_text().splitlines() if '"steps_s"' in line)
            print(
                *(" ".join(f"{name.split()[0]} {s:.2f}" for name, s in each.items()) + "\n" for each in steps), end=""
            )
        return figures(args, run("logs", job), cuts, stop, restored_s)
    finally:
        run("down")


def dmtcp(top, args):
    env = os.environ | {
        "DMTCP_COORD_HOST": "127.0.0.1",
        "DMTCP_GZIP": "0",
        "DMTCP_TMPDIR": str(top),
        "DMTCP_QUIET": "2",
    }

    def start(*words, stdout=subprocess.DEVNULL):
        return subprocess.Popen(list(map(str, words)), cwd=top, env=env, stdin=subprocess.DEVNULL, stdout=stdout)

    def cut():
        began_s = time.time()
        start("dmtcp_command", "-bc").wait()
        while any(top.glob("*.temp")) or sum(each.stat().st_mtime > began_s for each in images()) < args.processes:
            time.sleep(0.01)
        subprocess.run(["sync", *images()], check=True)

    def images():
        return list(top.glob("ckpt_*.dmtcp"))

    coordinator = start("dmtcp_coordinator", "-q", "-q", "-p", 0, "--port-file", port := top / "port")
    try:
        while not (port.exists() and port.read_text()):
            time.sleep(0.1)
        env["DMTCP_COORD_PORT"] = port.read_text().strip()
        words = ("dmtcp_launch", "-j", "--no-gzip", "in/pace", args.megabytes, "end")
        processes = [start(*words, stdout=subprocess.PIPE) for _ in range(args.processes)]
        assert all(process.stdout.readline() for process in processes)
        cuts, stop = [timed(cut) for _ in range(CUTS)], timed(cut)
        start("dmtcp_command", "-k").wait()
        for process, image in zip(processes, images(), strict=True):
            process.wait()
            with open(image) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        (top / "end").touch()
        time.sleep(REST_S)
        restored_s = time.time()
        processes = [start("dmtcp_restart", "-j", image, stdout=subprocess.PIPE) for image in images()]
        return figures(args, b"".join(each.communicate()[0] for each in processes).decode(), cuts, stop, restored_s)
    finally:
        coordinator.kill()


def disk(top, args):
    def together(*words):
        command = ["dd", "bs=4M", f"count={-(-args.megabytes // 4)}", "status=none", *words]
        commands = [[word.format(top / str(number)) for word in command] for number in range(args.processes)]
        assert not any(process.wait() for process in list(map(subprocess.Popen, commands)))

    written = timed(lambda: together(f"if={top / 'random'}", "of={}", "oflag=direct", "conv=fsync"))
    read = timed(lambda: together("if={}", "of=/dev/null", "iflag=direct"))
    return {"written": [written[1] - written[0]], "read": [read[1] - read[0]]}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--megabytes", type=int, default=512, help="of each")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", action="store_true", help="print when each step of a cut and a launch ended")
    args = parser.parse_args()
    results = defaultdict(lambda: defaultdict(list))
    for trial in args.rounds * [towline, *[dmtcp] * bool(shutil.which("dmtcp_launch")), disk]:
        with tempfile.TemporaryDirectory() as name:
            ((top := Path(name)) / "in").mkdir()
            subprocess.run(["cc", "-O3", "-o", top / "in/pace", SOURCE], check=True)
            if trial is disk:
                (top / "random").write_bytes(os.urandom(1 << 20) * (args.megabytes + 3))
                subprocess.run(["sync", top / "random"], check=True)
            for what, seconds in trial(top, args).items():
                results[trial.__name__][what] += seconds
    for who, rows in results.items():
        cells = (f"{what} {statistics.median(s):.2f} ({min(s):.2f} to {max(s):.2f})" for what, s in rows.items())
        print(f"{who}:", "; ".join(cells))


if __name__ == "__main__":
    main()
