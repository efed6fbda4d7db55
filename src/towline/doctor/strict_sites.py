"""Checks of the sites that are reached through ssh, or run their daemons in batch jobs."""

from collections.abc import Sequence

from towline.client.troubles import troubles
from towline.deploy.chains import awake_turn
from towline.doctor.finding import Finding
from towline.host.home import Home
from towline.host.turns import Turns
from towline.net.network import Network
from towline.protocol.identity import Identity
from towline.site.chain.jobs import Jobs, live
from towline.site.providers.base import QueueError


async def check_strict_sites(home: Home, identity: Identity, sites: Sequence[str]) -> list[Finding]:
    strict = {name: site for name in sites if (site := home.deployment.sites[name]).is_strict}
    found, findings = await troubles(Network(home, identity)) if strict else {}, []
    for name, site in strict.items():
        in_batch = site.daemons == "batch"
        if in_batch and (turns := Turns(home, name)).folder.exists():
            findings.append(await _check_chain(turns))
            if not site.via or findings[-1].verdict != "ok":
                continue
        if identity.site != name:  # or the question has not passed through ssh
            check = " and ".join(["ssh"] * bool(site.via) + ["daemons' jobs"] * in_batch)
            findings.append(Finding(name, check, "fail" if name in found else "ok", found.get(name, "in order")))
    return findings


async def _check_chain(turns: Turns) -> Finding:
    site, check = turns.site, "daemons' jobs"
    try:
        queued = [job for job in live(await Jobs(turns.home, site).poll()) if job.state == "queued"]
        turn = await awake_turn(turns)
    except (QueueError, OSError) as error:
        return Finding(site, check, "fail", str(error))
    if turn:
        text = turn.problem or f"{turn} runs them, and {len(queued)} more are queued"
        return Finding(site, check, "fail" if turn.problem else "ok", text)
    if queued:
        text = f"none answers, and {len(queued)} are queued: {', '.join(job.detail or '-' for job in queued)}"
        return Finding(site, check, "fail", text, "`towline up` queues one that may start at once")
    return Finding(site, check, "fail", "their chain is broken: none answers, and none is queued", "run `towline up`")
