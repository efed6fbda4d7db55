"""A private Slurm. Each node has a disk of its own, disks/NODE."""

import os
import shutil
import subprocess as sp
from pathlib import Path

from rig import ask, must, site, start, top, until


def start_slurm(
    nodes=1,
    settings="PartitionName=main Nodes=ALL Default=YES MaxTime=600",
    prefix=lambda node: [],
    before=lambda: None,
):
    (d := top / "slurm").mkdir()
    names = [f"n{i}" for i in range(nodes)]
    listed = "\n".join(
        f"NodeName={n} NodeHostname={n} NodeAddr=10.99.0.1 Port={6900 + i} Sockets=1 CoresPerSocket=2 ThreadsPerCore=1 RealMemory=4000"
        for i, n in enumerate(names)
    )
    (d / "slurm.conf").write_text(f"""ClusterName=case
SlurmctldHost=login(10.99.0.1)
SlurmUser=root
AuthInfo=socket={d}/munge
StateSaveLocation={d}
SlurmdSpoolDir={d}/spool-%n
SlurmctldPidFile={d}/c.pid
SlurmdPidFile={d}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SlurmdParameters=config_overrides
SelectType=select/cons_tres
SelectTypeParameters=CR_Core
KillWait=5
{listed}
{settings}
""")
    (d / "key").write_bytes(os.urandom(128))
    start(
        [
            "munged",
            "-F",
            "--force",
            f"--key-file={d}/key",
            f"--socket={d}/munge",
            f"--pid-file={d}/m.pid",
            f"--seed-file={d}/seed",
        ],
        "slurm/munge.log",
    )
    until((d / "munge").exists, 20, 0.1)
    before()
    start(["slurmctld", "-D", "-c"], "slurm/ctld.log")
    for n in names:
        (top / "disks" / n).mkdir(parents=True, exist_ok=True)
        shutil.chown(top / "disks" / n, top.owner())
        start([*prefix(n), "unshare", "--uts", "sh", "-c", f"hostname {n}; exec slurmd -D -N {n}"], f"slurm/{n}.log")
    must(
        until(
            lambda: len(set(ask("sinfo", "-h", "--all", "-N", "-t", "idle", "-o", "%N").split()) & set(names)) == nodes,
            60,
        ),
        "Slurm did not start",
    )


def slurm_site(nodes=1, provider=None, **more):
    if provider is None:
        provider = {}
    return site(
        "a",
        {"kind": "slurm", "poll_s": 2} | provider,
        **(
            {
                "kind": "batch",
                "wall_limit_s": 3600,
                "kill_after_term_s": 5,
                "queue_wait_s": 2,
                "node_limit": nodes,
                "node_path": f"{top}/disks/$SLURMD_NODENAME",
            }
            | more
        ),
    )


def queue():
    return ask("squeue", "-h", "-t", "all", "-o", "%i %j %T %N %l %r")


ACCOUNTING = f"""AccountingStorageType=accounting_storage/slurmdbd
AccountingStorageHost=10.99.0.1
AccountingStoragePass={top}/slurm/munge
AccountingStorageEnforce=limits,qos,safe
"""


def start_accounting():
    """The user belongs to the account `ocean`."""
    must(all(map(shutil.which, ("mariadbd", "slurmdbd"))), "needs the packages mariadb-server-core and slurmdbd")
    d = top / "slurm"
    small = ["--no-defaults", f"--datadir={d}/db", "--user=root", "--innodb-log-file-size=8M"]
    (d / "db").mkdir()
    tables = next(Path("/usr/share").glob("m*/*_system_tables.sql")).read_text()
    sp.run(
        ["mariadbd", *small, "--bootstrap"],
        input="create database mysql;\nuse mysql;\nSET @auth_root_socket=NULL;\n" + tables,
        text=True,
        capture_output=True,
    )
    start(
        [
            "mariadbd",
            *small,
            f"--socket={d}/db.sock",
            f"--pid-file={d}/db.pid",
            "--bind-address=127.0.0.1",
            "--skip-grant-tables",
        ],
        "slurm/db.log",
    )
    must(until((d / "db.sock").exists, 60, 0.2), "MariaDB did not start")
    (d / "slurmdbd.conf").write_text(
        f"AuthInfo=socket={d}/munge\nDbdHost=login\nDbdAddr=10.99.0.1\nSlurmUser=root\nPidFile={d}/dbd.pid\n"
        "StorageType=accounting_storage/mysql\nStorageHost=127.0.0.1\nStorageUser=root\n"
    )
    (d / "slurmdbd.conf").chmod(0o600)
    start(["slurmdbd", "-D"], "slurm/dbd.log")
    must(
        until(
            lambda: (
                "case" in ask("sacctmgr", "-i", "add", "cluster", "case").lower()
                and "case" in ask("sacctmgr", "-n", "list", "cluster")
            ),
            60,
        ),
        "slurmdbd did not start",
    )
    ask("sacctmgr", "-i", "add", "account", "ocean"), ask("sacctmgr", "-i", "add", "user", "nobody", "account=ocean")
