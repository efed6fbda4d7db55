"""Gives each job its processor baseline: that of its command's earlier runs, or else the one that its sites share."""

from towline.scheduler.admission import refusal
from towline.scheduler.backlog import Backlog
from towline.scheduler.jobs import Job
from towline.scheduler.processors import baseline_for, may_suit


def choose(job: Job) -> None:
    if job.cpu_flags_fixed:
        return
    earlier = frozenset(job.spec.earlier_cpu_flags)
    funded = [site for site in job.per_node if not site.over_budget]  # a drain or an outage ends, so it is waited for
    suited = {site.name: site for site in funded if may_suit(earlier, site.processors)}
    if earlier and suited and not refusal(suited, job.spec):
        job.cpu_flags = earlier
    else:
        among = funded if earlier and funded else job.per_node
        sites = [(site.processors, site.config.node_limit * site.config.slots_per_node) for site in among]
        job.cpu_flags = baseline_for(sites, job.spec.compiled_for, job.spec.any_vendor)


def fix(job: Job, backlog: Backlog) -> None:
    """Repeats that already wait keep to it too, whatever is learned of the sites before they start."""
    if job.spec.command and not job.cpu_flags_fixed:
        flags = sorted(job.cpu_flags)
        backlog.note_baseline(job.spec, flags)
        for other in job.user.jobs:
            if other.spec.command == job.spec.command:
                other.spec.earlier_cpu_flags = flags
    job.cpu_flags_fixed = True


def is_inherited(job: Job) -> bool:
    """Whether the same job with other `--site` options could be given another baseline."""
    return not job.cpu_flags_fixed and job.cpu_flags == frozenset(job.spec.earlier_cpu_flags)


def older_site(job: Job) -> str:
    """A site of its gang that lacks a feature of another site, if the job can run without it. Or empty."""
    suited = [site for site in job.per_node if may_suit(job.cpu_flags, site.processors)]
    for site in sorted(job.gang.sites if job.gang else (), key=lambda site: len(site.processors.flags)):
        others = {each.name: each for each in suited if each is not site}
        has_more = any(not each.processors.flags <= site.processors.flags for each in others.values() if each.open)
        if has_more and not refusal(others, job.spec):
            return site.name
    return ""
