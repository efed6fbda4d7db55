"""A private Slurm whose nodes have networks and processes of their own, so that one can lose power and boot again."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import json
import os
import signal
import subprocess as sp

import field_slurm
from field_slurm import ask, home, inputs, must, need, port, say, start, start_slurm, status, tl, top, until

field_slurm.address = address = lambda: f"10.99.0.1:{port()}"
holders = {}


def ip(words, node=None):
    sp.run([*(["nsenter", "-t", str(holders[node].pid), "--net"] if node else []), "ip", *words.split()], check=True)


def plug_in(node):
    """Returns the words that start a program on that node."""
    holders[node] = holder = start(["unshare", "--net", "sleep", "infinity"], "holders.log")
    until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 20, 0.05)
    ip(f"link add to-{node} type veth peer name eth0 address 02:00:00:00:00:1{node[1:]} netns {holder.pid}")
    ip(f"link set to-{node} master switch up")
    for words in ("link set lo up", "link set eth0 up", f"address add 10.99.0.1{node[1:]}/24 dev eth0"):
        ip(words, node)
    return [
        "sh",
        "-c",
        f'echo $$ > {top}/{node}.pid; exec "$@"',
        "-",
        "nsenter",
        "-t",
        holder.pid,
        "--net",
        "unshare",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
    ]


def start_nodes(nodes, settings=""):
    def give_addresses():
        text = (file := top / "slurm/slurm.conf").read_text()
        for i in range(nodes):
            text = text.replace(f"NodeHostname=n{i} NodeAddr=10.99.0.1 ", f"NodeHostname=n{i} NodeAddr=10.99.0.1{i} ")
        file.write_text(text)

    for words in (
        "link add switch address 02:00:00:00:00:01 type bridge",
        "address add 10.99.0.1/24 dev switch",
        "link set switch up",
    ):
        ip(words)
    start_slurm(
        nodes,
        f"{settings}\nPartitionName=main Nodes=ALL Default=YES MaxTime=600",
        prefix=plug_in,
        before=give_addresses,
    )


def lose_power(node):
    """Its connections are not closed: nothing more comes from it."""
    ip(f"link delete to-{node}")
    os.kill(int((top / f"{node}.pid").read_text()), signal.SIGKILL)
    holders[node].kill()


def boot(node):
    start(
        [*plug_in(node), "unshare", "--uts", "sh", "-c", f"hostname {node}; exec slurmd -b -D -N {node}"],
        f"slurm/{node}.log",
    )


def three_jobs_in_one_pilot():
    folder = inputs("in", "while :; do sleep 1; done")
    jobs = json.loads(
        need(
            tl(
                "submit",
                "--json",
                "-n",
                2,
                "--array",
                "1-3",
                "--checkpoint-every",
                "1h",
                "--input",
                folder,
                "--",
                "./job.sh",
            )
        )
    )["jobs"]
    must(
        until(lambda: all(status(job)["state"] == "running" for job in jobs), 90), "the three jobs did not run at once"
    )
    must(len(ask("squeue", "-h").splitlines()) == 1, "they are not in one pilot")
    return jobs


def stopped(jobs):
    return [job for job in jobs if len((now := status(job))["incarnations"]) > 1 or now["state"] == "queued"]


def words_of_slurm():
    for file in (home / "logs/pilots-a").glob("*.log"):
        say(file.name, *(line for line in file.read_text().splitlines() if line.startswith(("srun", "slurm"))))
