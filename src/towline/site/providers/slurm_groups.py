"""What all jobs of a Slurm account or QOS may use at once (`GrpTRES`), as `scontrol` tells it."""

import os
import re
from collections.abc import Mapping

from towline.site.providers import shell

_MEGABYTES = {"": 1, "M": 1, "G": 1 << 10, "T": 1 << 20, "P": 1 << 30}


async def nodes_within_group_limits(env: Mapping[str, str], job_name: str, nodes: int) -> int:
    """How many of this pending job's nodes would fit if nothing else ran. A limit that is hidden counts as none."""

    async def show(*words: str) -> list[dict[str, str]]:
        said = (await shell.run(["scontrol", "--all", "-o", "show", *words], env)).check()
        return [dict(re.findall(r"(\w+)=(\S*)", line)) for line in said.splitlines()]

    own = ["squeue", "--noheader", "--all", f"--user={os.getuid()}", f"--name={job_name}", "--format=%i"]
    if not (ids := (await shell.run(own, env)).check().split()) or not (jobs := await show("job", ids[0])):
        return nodes
    job, groups, seen = jobs[0], list[dict[str, str]](), {""}
    account, partition = job.get("Account", ""), job.get("Partition", "")
    while account not in seen:
        seen.add(account)
        records = await show("assoc_mgr", "flags=assoc", f"accounts={account}")
        by_owner = {
            (_name(each.get("UserName", "")), each.get("Partition", "")): each
            for each in records
            if each.get("Account") == account
        }
        if account == job["Account"]:
            user = _name(job.get("UserId", ""))
            groups.append(by_owner.get((user, partition)) or by_owner.get((user, ""), {}))
        groups.append(by_owner.get(("", ""), {}))
        account = _name(groups[-1].get("ParentAccount", ""))
    limits: dict[str, float] = {}
    for group in groups:
        for name, most in _amounts(group.get("GrpTRES", "")).items():
            limits[name] = min(most, limits.get(name, most))
    # The job's QOS overrides its accounts, and the partition's QOS overrides both.
    partitions = (each for each in await show("partition") if each.get("PartitionName") == partition)
    for qos in (job.get("QOS"), *(each.get("QoS") for each in partitions)):
        for record in await show("assoc_mgr", "flags=qos", f"qos={qos}") if qos not in (None, "N/A") else ():
            if _name(record.get("QOS", "")) == qos:
                limits |= _amounts(record.get("GrpTRES", ""))
    asked = _amounts(job.get("ReqTRES") or job.get("TRES", ""))
    return min([nodes, *(int(most * nodes / asked[name]) for name, most in limits.items() if asked.get(name))])


def _name(text: str) -> str:
    """Slurm adds a number, as in `ocean(3)`."""
    return text.partition("(")[0]


def _amounts(text: str) -> dict[str, float]:
    """Reads `cpu=8,mem=2G` or `cpu=N(4),node=2(1)`, in which N is no limit and the use is in brackets."""
    found = re.findall(r"([^,=]+)=(\d+(?:\.\d+)?)([MGTP]?)", text)
    return {name: float(amount) * _MEGABYTES[unit] for name, amount, unit in found}
