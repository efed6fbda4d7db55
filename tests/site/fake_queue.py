"""A batch queue in a directory, with the commands of PBS (as its manual gives them) and of the `command` provider.

Called as `fake_queue.py COMMAND ARGS`, with FAKE_QUEUE naming the directory. Jobs start at once, on this host.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

QUEUE = Path(os.environ["FAKE_QUEUE"])
KILL_DELAY_S = 1.0


def look_at(pid):
    """Its state and its start time. A busy machine gives an id to another process within a minute."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return fields[0], fields[19]
    return None, None


def session_of(process):
    return f"{process.pid}.{look_at(process.pid)[1]}"


def alive(session):
    pid, began = session.split(".")
    state, found = look_at(pid)
    return found == began and state != "Z"


def is_reached(destination):
    """With the file `other-server`, the jobs are not at the default server."""
    return destination.partition("@")[2] == "other" * (QUEUE / "other-server").exists()


def jobs():
    found = {file.stem: json.loads(file.read_text()) for file in QUEUE.glob("*.job")}
    return {id: job for id, job in found.items() if "session" not in job or alive(job["session"])}


def start(command, name, nodes, output, **facts):
    with open(output, "ab") as log:
        env = {key: os.environ[key] for key in ("PATH", "HOME", "FAKE_QUEUE") if key in os.environ}
        env |= {"PBS_JOBNAME": name, "BASH_ENV": str(QUEUE / "profile")}
        (QUEUE / "profile").write_text(f"PATH={QUEUE}:$PATH\n")
        process = subprocess.Popen(command, stdout=log, stderr=log, env=env, start_new_session=True)
    job = {"name": name, "nodes": nodes, "session": session_of(process), "state": "R", **facts}
    (QUEUE / f"{process.pid}.draft").write_text(json.dumps(job))
    (QUEUE / f"{process.pid}.draft").rename(QUEUE / f"{process.pid}.server.job")
    return f"{process.pid}.server"


def send(job, signum):
    """To the job's own session, and to that of each task that pbsdsh has started."""
    tasks = (file.name.rpartition(".task.")[2] for file in QUEUE.glob(f"{job['name']}.task.*"))
    for pid, began in (session.split(".") for session in (job["session"], *tasks)):
        if look_at(pid)[1] in (began, None):  # a group may outlive its leader
            with contextlib.suppress(ProcessLookupError):
                os.killpg(int(pid), signum)


def end(job):
    for signum in (signal.SIGCONT, signal.SIGTERM, signal.SIGKILL):
        send(job, signum)
        time.sleep(KILL_DELAY_S * (signum == signal.SIGTERM))


def qsub(arguments):
    parser = argparse.ArgumentParser()
    parser.add_argument("-l", action="append")
    for flag in "SmjoAqrN":
        parser.add_argument(f"-{flag}")
    parser.add_argument("command", nargs="*")
    args = parser.parse_args(arguments)
    if (args.q or "workq").partition("@")[0] != "workq" or not is_reached(args.q or ""):
        sys.exit("qsub: Unknown queue")
    resources = dict(each.split("=", 1) for each in args.l)
    if not args.command:  # a script runs as the child of a shell
        (script := QUEUE / f"{args.N}.script").write_text(sys.stdin.read())
        args.command = [args.S, "-c", f"bash {script}; exit"]
    nodes = int(resources["select"].split(":")[0])
    print(start(args.command, args.N, nodes, args.o, resources=resources, rerunnable=args.r))


def qselect(arguments):
    options = dict(zip(arguments[::2], arguments[1::2], strict=True))
    if is_reached(options.get("-q", "")):
        print(*(id for id, job in jobs().items() if options.get("-N") in (None, job["name"])), sep="\n")


def qstat(arguments):
    assert arguments[:3] == ["-f", "-F", "json"]
    known, shown = jobs(), {}
    for id in (asked := arguments[3 : 4 if (QUEUE / "only-the-first").exists() else None]):
        if is_reached(id) and (job := known.get(id.partition("@")[0])):
            shown[id.partition("@")[0]] = {
                "Job_Name": job["name"],
                "job_state": job["state"],
                "Resource_List": {"nodect": job["nodes"], **job.get("resources", {})},
                "resources_used": {"walltime": "00:00:07"},
                "comment": job.get("comment", ""),
                "Variable_List": job.get("variables", {}),
            }
        else:
            print(f"qstat: Unknown Job Id {id}", file=sys.stderr)
    print(json.dumps({"pbs_version": "23.06", "Jobs": shown}, indent=4).replace("\\\\", "\\"))  # as qstat misquotes
    sys.exit(153 * (len(shown) < len(asked)))


def qdel(arguments):
    for id in {id.partition("@")[0] for id in arguments if is_reached(id)} & set(jobs()):
        end(jobs()[id])


def pbsdsh(arguments):
    assert arguments[0] == "-n" and arguments[2] == "--"
    task = subprocess.Popen(arguments[3:], env={"HOME": os.environ.get("HOME", "/")}, start_new_session=True)
    (QUEUE / f"{os.environ['PBS_JOBNAME']}.task.{session_of(task)}").touch()
    signal.signal(signal.SIGTERM, lambda *_: (task.terminate(), os._exit(1)))
    sys.exit(task.wait())


def qsig(arguments):
    send(jobs()[arguments[2]], signal.Signals[arguments[1]])


def submit(_):
    name, nodes, script, output = (os.environ[f"TOWLINE_{key}"] for key in ("NAME", "NODES", "SCRIPT", "OUTPUT"))
    each_node = f'trap : TERM; for n in $(seq 0 {int(nodes) - 1}); do "$0" $n & done; wait'
    start(["sh", "-c", each_node, script], name, int(nodes), output)


def show(_):
    for job in jobs().values():
        print(job["name"], "running", job["nodes"])


def cancel(_):
    for job in jobs().values():
        if job["name"] == os.environ["TOWLINE_NAME"]:
            end(job)


def clear(_):
    for job in jobs().values():
        if "session" in job:
            send(job, signal.SIGKILL)


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2:])
