"""The checks that a job's spec must pass before it is accepted."""

import math
import os
import re
from collections.abc import Iterable

from towline.protocol.api import MAX_JOBS_PER_REQUEST, Branch, PutFiles
from towline.protocol.base import Refusal
from towline.protocol.cells import groups_of
from towline.protocol.datasets import MAX_DATASETS
from towline.protocol.delivery import MAX_DELIVERIES, STATE_NAME, roots_for
from towline.protocol.deployment import Deployment
from towline.protocol.jobs import PROJECT_NAME, JobSpec, Program
from towline.protocol.sizes import MAX_NODES, MAX_RANKS, check_size
from towline.store.tree import is_within
from towline.store.tree_patterns import Patterns

MAX_KEY_CHARS = 1000
MAX_NAME_CHARS = 200
MAX_RETRIES = 1000
MAX_PRIORITY = 1_000_000

_DIGEST = re.compile(r"[0-9a-f]{64}")
_JOB_ID = re.compile(r"[1-9][0-9]{0,18}")


def check_key(key: str) -> None:
    _require(0 < len(key) <= MAX_KEY_CHARS, f"a submission's key must have 1 to {MAX_KEY_CHARS} characters")


def check_sites(sites: list[str], deployment: Deployment) -> None:
    for site in sites:
        _require(site in deployment.sites, f"there is no site {site[:80]!r}; there are {', '.join(deployment.sites)}")


def sites_left(sites: list[str], deployment: Deployment) -> list[str]:
    """For a job that comes from a stored one. A site that has been retired is passed over, unless it has no other."""
    return [site for site in sites if site in deployment.sites] or sites


def check_put(request: PutFiles, deployment: Deployment) -> None:
    check_key(request.key)
    check_sites([request.uploaded_to], deployment)
    _require(bool(_DIGEST.fullmatch(request.files)), "not a digest")
    _require(len(request.what) <= MAX_KEY_CHARS, "the names of the files are too long to show")


def check_branch(request: Branch, deployment: Deployment) -> None:
    check_key(request.key)
    _require(0 < len(request.members) <= MAX_JOBS_PER_REQUEST, f"a branch has 1 to {MAX_JOBS_PER_REQUEST:,} members")
    check_sites([request.uploaded_to] if request.trees else [], deployment)
    _require(all(map(_DIGEST.fullmatch, request.trees)), "not a digest")
    _require(all(len(each.what) <= MAX_KEY_CHARS for each in request.members), "the files' names are too long to show")


def check_specs(specs: list[JobSpec], deployment: Deployment) -> None:
    _require(0 < len(specs) <= MAX_JOBS_PER_REQUEST, f"a submission must have 1 to {MAX_JOBS_PER_REQUEST:,} jobs")
    _require(deployment.copies > 0, "this deployment has no store, so it cannot keep a job's inputs")
    total_bytes = 0
    for spec in specs:
        total_bytes = check_size(spec, total_bytes)
        check_sites(spec.sites, deployment)
        _check_spec(spec)
        _check_nodes(spec, deployment)


def lies_below(directory: str, roots: Iterable[str]) -> bool:
    return any(is_within(directory, root.rstrip("/")) for root in roots)


def check_deliveries(specs: list[JobSpec], user: str, deployment: Deployment, *, is_fenced: bool) -> None:
    """The site checks again, since only it knows where its links lead."""
    _require(
        all(len(each.deliveries) <= MAX_DELIVERIES for each in specs), f"give `deliver` at most {MAX_DELIVERIES} times"
    )
    for pattern in {each.pattern for spec in specs for each in spec.deliveries}:
        Patterns([pattern])
    for site, directory in {(each.site, each.directory): None for spec in specs for each in spec.deliveries}:
        check_sites([site], deployment)
        config, refused = deployment.sites[site], f"files cannot be delivered to {directory[:300]} at {site}"
        is_plain = directory.startswith("/") and directory == os.path.normpath(directory) and "\0" not in directory
        _require(is_plain and STATE_NAME.decode() not in directory, f"{refused}: give a plain absolute path")
        _require(bool(config.stores), f"{refused}, since that site has no store server to write them")
        roots = roots_for(deployment, site, user) if config.deliver_roots or not is_fenced else []
        allowed = f"it is not below {' or '.join(roots)}" if roots else "the site allows no directory"
        _require(
            lies_below(directory, roots),
            f"{refused}: {allowed}. An admin can list more in the site's `deliver_roots`",
        )


def _check_spec(spec: JobSpec) -> None:
    _require(bool(spec.programs), "a job needs a program")
    for program in spec.programs:
        _require(program.ranks > 0, "each program needs at least one rank")
        _require(bool(program.argv and program.executable), "a program needs a name")
        _require(all("\0" not in word for word in [program.executable, *program.argv]), "an argument contains a NUL")
        _require(program.source != "bundle" or spec.bundle is not None, f"{program.executable} was not uploaded")
    _require(spec.ranks <= MAX_RANKS, f"it can never fit: a job may have at most {MAX_RANKS:,} ranks")
    roots = spec.inputs, spec.bundle, *(each.root for each in spec.datasets)
    _require(all(root is None or _DIGEST.fullmatch(root) for root in roots), "not a digest")
    _require(len(spec.datasets) <= MAX_DATASETS, f"a job may have at most {MAX_DATASETS} datasets")
    _require(len(spec.name) <= MAX_NAME_CHARS, f"a job's name may have at most {MAX_NAME_CHARS} characters")
    for name, value in spec.env.items():
        _require(bool(name) and "=" not in name and "\0" not in name + value, f"bad environment variable {name!r}")
    for what, value_s in (
        ("run time", spec.time_s),
        ("time limit", spec.max_time_s),
        ("checkpoint interval", spec.checkpoint_every_s),
    ):
        _require(value_s is None or 0 < value_s < math.inf, f"the {what} must be above zero")
    _require(spec.members_at_once is None or spec.members_at_once > 0, "at least one member must be let run")
    _require(not spec.project or bool(PROJECT_NAME.fullmatch(spec.project)), "that is not a project's name")
    _require(spec.submitted_inputs is None or bool(_DIGEST.fullmatch(spec.submitted_inputs)), "not a digest")
    needed = set(spec.needs)
    _require(len(needed) == len(spec.needs) and all(map(_JOB_ID.fullmatch, needed)), "`needs` must list ids, each once")
    if (least := spec.needs_at_least) is not None:
        _require(bool(needed), "--needs-at-least counts the jobs of --needs and --input-from, and there are none")
        _require(0 <= least <= len(needed), f"--needs-at-least is {least}, but the job waits for only {len(needed)}")
    for taken in spec.input_from:
        _require(needed.issuperset(taken.jobs), "a job needs those that it takes files from")
        is_plain = taken.directory == "." or not {"", ".", ".."}.intersection(taken.directory.split("/"))
        _require(is_plain and "\0" not in taken.directory, "files from other jobs go into the working directory")
    for each in list[JobSpec | Program]([spec, *spec.programs]):
        _require(each.cores_per_rank is None or each.cores_per_rank > 0, "a rank needs at least one core")
        _require(each.memory_per_rank_bytes is None or each.memory_per_rank_bytes > 0, "a rank needs some memory")
    _require(spec.ranks_per_cell is None or 0 < spec.ranks_per_cell <= MAX_RANKS, "a cell needs at least one rank")
    if spec.cells and (sizes := spec.cells.most_ranks):
        _require(len(sizes) == len(groups_of(spec)) and min(sizes) > 0, "its cells do not match its programs")
    _require(all(sum(each.slots_by_node) in (0, each.ranks) for each in spec.programs), "its nodes lack some slots")
    _require(0 <= spec.retries <= MAX_RETRIES, f"retries must be 0 to {MAX_RETRIES}")
    check_priority(spec.priority)


def _check_nodes(spec: JobSpec, deployment: Deployment) -> None:
    sites = (deployment.sites[name] for name in spec.sites or deployment.sites)
    most_cores = max((site.slots_per_node for site in sites if site.provider), default=math.inf)
    cores = sum(size.ranks * size.cores for size in spec.sizes)
    _require(
        cores <= MAX_NODES * most_cores,
        f"it can never fit: a job may need at most {MAX_NODES:,} nodes. This one needs {cores:,} cores, and the largest"
        f" node of its sites has {most_cores}",
    )


def check_priority(priority: int) -> None:
    _require(abs(priority) <= MAX_PRIORITY, f"the priority must be within {MAX_PRIORITY:,} of zero")


def _require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise Refusal(otherwise, "invalid")
