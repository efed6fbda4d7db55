"""A deployment in namespaces of its own, with no route out, driven only through the `towline` command as an ordinary user."""

import os
import sys

if "IN_NAMESPACES" not in os.environ:
    if os.getuid():
        print("needs root, for namespaces and a second account")
        sys.exit(2)
    inner = 'hostname login; ip link set lo up && ip address add 10.99.0.1/32 dev lo && mount -t tmpfs shm /dev/shm || exit 2; "$@"'
    import shutil
    import subprocess
    import tempfile

    top = tempfile.mkdtemp()
    try:
        code = subprocess.call(
            [
                "unshare",
                *["--net", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c"],
                inner,
                "-",
                sys.executable,
                *sys.argv,
            ],
            env=os.environ | {"IN_NAMESPACES": top, "PATH": os.environ["PATH"] + ":/usr/sbin"},
        )
    finally:  # every process and mount has ended with the namespaces
        print("kept", top) if os.environ.get("KEEP") else shutil.rmtree(top, ignore_errors=True)
    sys.exit({0: 0, 11: 1}.get(code, 2))
import ctypes
import itertools
import json
import shutil
import subprocess as sp
import time
from pathlib import Path

import tomli_w

USER = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
CONTROL = os.environ.get("CONTROL") == "1"
top = Path(os.environ["IN_NAMESPACES"])
home = top / "h"
os.chmod(top, 0o755)
shutil.chown(top, "nobody")
env = {
    "PATH": os.environ["PATH"],
    "LANG": "C.UTF-8",
    "HOME": str(top),
    "TMPDIR": str(top),
    "TOWLINE_HOME": str(home),
    "SLURM_CONF": str(top / "slurm/slurm.conf"),
    "PYTHONDONTWRITEBYTECODE": "1",
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ACCESS_KEY_ID": "madeup",
    "AWS_SECRET_ACCESS_KEY": "madeupmadeup",
    "AWS_DEFAULT_REGION": "us-east-1",
    "AWS_CONFIG_FILE": "none",
    "AWS_SHARED_CREDENTIALS_FILE": "none",
}
port, began = itertools.count(7400).__next__, time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - began:4.0f} s]", *words, flush=True)


def address():
    return f"127.0.0.1:{port()}"


def site(name, provider=None, store=None, **more):
    if store is None:
        store = {}
    if provider is None:
        provider = {"kind": "local"}
    door = address()
    return (
        dict(
            kind="on_demand",
            slots_per_node=2,
            node_limit=1,
            node_path=str(top / f"nodes-{name}"),
            stores=[{"address": address(), "path": f"state/{name}/store"} | store],
            gateways=[{"address": door, "public": door}],
            **(
                {"provider": provider, "agents": [{"address": address(), "path": f"state/{name}/agent"}]}
                if provider
                else {}
            ),
        )
        | more
    )


def describe(sites, replicas=1, **timing):
    coordinators = [
        {"site": name, "address": address(), "path": f"state/{name}/coordinator"} for name in list(sites)[:replicas]
    ]
    for each in coordinators * (replicas > 1):
        each |= {"etcd_peer": address(), "etcd_client": address()}
    home.mkdir(mode=0o700, exist_ok=True)
    (home / "deployment.toml").write_text(
        tomli_w.dumps({"version": 1, "name": "case", "coordinators": coordinators, "sites": sites, "timing": timing})
    )
    shutil.chown(home, top.owner())
    need(tl("init"))


def tl(*words, timeout=90, prefix=(), cwd=None, **more_env):
    try:
        return sp.run(
            [*USER, *prefix, "towline", *map(str, words)],
            env=env | more_env,
            cwd=cwd or top,
            stdin=sp.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
    except sp.TimeoutExpired as late:
        return sp.CompletedProcess(words, 124, "", f"no answer in {timeout} s: {(late.stderr or b'').decode()[-300:]}")


def need(done):
    if done.returncode:
        say("could not set up:", done.args, done.stderr[-800:])
        sys.exit(2)
    return done.stdout.strip()


def must(found, what):
    if not found:
        say("could not set up:", what)
        sys.exit(2)
    return found


def show(*words, **options):
    done = tl(*words, **options)
    say(
        "$ towline",
        *words,
        f"-> exit {done.returncode}\n" + "\n".join(map(str.rstrip, (done.stdout + done.stderr).splitlines()))[-2500:],
    )
    return done


def ask(*command):
    done = sp.run(list(map(str, command)), env=env, cwd=top, capture_output=True, text=True, timeout=60)
    return (done.stdout + done.stderr).strip()


def status(job):
    done = tl("status", job, "--json", timeout=30)
    return (
        json.loads(done.stdout)
        if done.returncode == 0
        else {"state": "no answer", "reason": done.stderr, "incarnations": [], "checkpoints": []}
    )


def has_ended(job):
    return status(job)["state"] in ("completed", "failed", "cancelled")


def until(test, seconds, every=1.0):
    give_up = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < give_up:
        time.sleep(every)
    return found


def inputs(name, script):
    (top / name).mkdir()
    (top / name / "job.sh").write_text("#!/bin/bash\n" + script + "\n")
    (top / name / "job.sh").chmod(0o755)
    return top / name


def start(command, log, **options):
    with open(top / log, "ab") as out:
        return sp.Popen(
            list(map(str, command)),
            stdin=sp.DEVNULL,
            stdout=out,
            stderr=out,
            start_new_session=True,
            **({"env": env} | options),
        )


def hang(path):
    """Stands in for a mount whose server is gone: a FUSE mount, in this namespace only, that nobody answers."""
    path.mkdir(parents=True, exist_ok=True)
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other" % os.open("/dev/fuse", os.O_RDWR)
    must(ctypes.CDLL(None).mount(b"silent", bytes(path), b"fuse", 0, options) == 0, "no FUSE")


def log(name):
    return (home / "logs" / f"{name}.log").read_text(errors="replace")


def main(case):
    try:
        is_right = case()
    except Exception:
        import traceback

        traceback.print_exc()
        os._exit(2)
    say("RIGHT" if is_right else "THE BUG SHOWS")
    os._exit(0 if is_right else 11)
