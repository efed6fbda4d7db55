"""What a new process of a job is started with."""

import os
import shutil
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from towline.batch.variables import script_variables, scripts_threads
from towline.pilot.contracts import RankSetup
from towline.pilot.fabric.other_mpis import CLASHING_VARIABLES, adapted, open_mpis_ranks
from towline.pilot.software.bundles import read_settings, read_software, read_submitter
from towline.protocol.base import JobId
from towline.protocol.cells import cells_of, index_at
from towline.protocol.deployment import EMBEDDED, Deployment
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.levels import LEVEL
from towline.protocol.queue_nodes import nodes_of, scripts_node
from towline.protocol.queue_variables import (
    JOB_IDS,
    QUEUE_VARIABLE,
    Facts,
    node_variables,
    one_rank_a_node,
    true_variables,
)
from towline.protocol.settings import NO_MODULES, Submitter
from towline.protocol.software import RUN_PATH, FirstSoftware

# What a site's set-up lines, such as `module load`, prepare. The rest of a pilot's environment may hold secrets,
# differs from site to site, and would make an MPI library look for the queue's own launcher.
_INHERITED = ("PATH", "HOME", "USER", "LOGNAME", "TZ", "LD_LIBRARY_PATH")
_FOR_SITE_SOFTWARE = ("LANG", "PYTHONPATH")
# OpenMP's own fallback for OMP_NUM_THREADS, which native/image/account.c extends to libraries that do not know it. It
# holds for the programs that a batch script runs itself, while the script finds OMP_NUM_THREADS unset, as under Slurm.
SCRIPTS_THREADS = "OMP_NUM_THREADS_ALL"
SCRIPTS_CORES = "TOWLINE_NODE_CORES"  # how many a script finds on its node. See native/image/pids.c
IN_SCRATCH = ("TMPDIR", "NUMBA_CACHE_DIR")  # they name the job's own scratch folder, unless a script has moved them


def _search_path(*entries: Path | str | None) -> str:
    return ":".join(str(entry) for entry in entries if entry)


def of_the_site(deployment: Deployment, bundle: Path | None) -> Mapping[str, str]:
    """An embedded deployment has only the variables of whichever shell started it. A job that has its own gets none."""
    settings = read_settings(bundle) if deployment.name == EMBEDDED else None
    return {} if settings and b"PATH" in settings.env else os.environ


def build_environment(
    spec: JobSpec,
    cwd: Path,
    bundle: Path | None,
    setups: Sequence[RankSetup],
    inherited: Mapping[str, str],
    rank: int | None = None,
    job: JobId = "",
    level: int = LEVEL,
) -> dict[str, str]:
    """`rank` is the one whose cores it shares. A `before` or `after` step has none. `job` is its `known_id`."""
    software, settings = read_software(bundle), read_settings(bundle)
    setups = [adapted(setup, spec.mpi) for setup in setups]
    own_system = bool(software and software.loaders)
    names = _INHERITED if own_system else _INHERITED + _FOR_SITE_SOFTWARE
    env = {"PATH": os.defpath} | {name: inherited[name] for name in names if name in inherited}
    if settings:
        env.pop("TZ", None)
        login = read_submitter(bundle).login_env if bundle and spec.queue and spec.queue.from_login else None
        first = settings.env if login is None else login
        submitters = {os.fsdecode(name): os.fsdecode(value) for name, value in first.items()}
        for name in submitters.keys() & env.keys() & {"PATH", "LD_LIBRARY_PATH", "PYTHONPATH"}:  # the site's come last
            both = _search_path(submitters[name], *env[name].split(":"))  # an empty entry means the current directory
            submitters[name] = ":".join(dict.fromkeys(both.split(":")))
        env |= submitters
    if bundle and (command_dirs := read_submitter(bundle).command_dirs):
        env["PATH"] = ":".join(dict.fromkeys((*env["PATH"].split(":"), *map(os.fsdecode, command_dirs))))
    # Left unset, the number of threads would follow the node, and with it the program's rounding.
    threads = str(scripts_threads(spec) or (spec.queue and spec.queue.asked_task_cores) or _cores_of(spec, rank))
    if spec.batch and not (spec.queue and spec.queue.queue == "pbs"):  # PBS does set it for its scripts
        env |= spec.env | {SCRIPTS_THREADS: threads}  # never that of the job which submitted this one
    else:
        env |= {"OMP_NUM_THREADS": threads} | spec.env
    env.pop(SCRIPTS_CORES, None)
    if node := scripts_node(spec, level):
        env[SCRIPTS_CORES] = str(node.cores)
    for name in spec.queue.unset if spec.queue else ():
        env.pop(name, None)
    env.setdefault("PATH", os.defpath)
    env["PWD"] = str(cwd)
    if bundle and read_submitter(bundle).watches_modules:
        env["PATH"] = _search_path(env["PATH"], f"{RUN_PATH}/{NO_MODULES}")
    if bundle and isinstance(software, FirstSoftware):
        env["PATH"] = _search_path(bundle / "bin", env["PATH"])
    if spec.member is not None:
        env["TOWLINE_MEMBER"] = str(spec.member)
    if spec.built_with:
        env["TOWLINE_BUILT_WITH"] = spec.built_with
    if spec.built_with == "intel":
        env["TOWLINE_LONG_BUFFER_BYTES"] = str(128 << 20)  # on one node its sends end unreceived, up to nearly this
    if spec.mpi_version:
        env["TOWLINE_MPI_VERSION"] = spec.mpi_version
    if spec.neighbour_order:
        env["TOWLINE_NEIGHBOUR_ORDER"] = spec.neighbour_order
    preloads = _search_path(*(path for setup in setups for path in setup.preload), env.get("LD_PRELOAD"))
    libraries = _search_path(
        *(path for setup in setups for path in setup.library_dirs),
        bundle / "lib" if bundle and not software else None,  # as the first release laid them out
        env.get("LD_LIBRARY_PATH"),
    )
    for setup in setups:
        env |= setup.env
    for name in CLASHING_VARIABLES if not spec.batch else ():
        env.pop(name, None)
    if spec.queue and spec.queue.submitter:
        env |= {name: spec.env[name] for name in IN_SCRATCH if name in spec.queue.exported}
    if bundle and read_submitter(bundle).lacks_mpi and rank is not None:
        env = open_mpis_ranks(env) | env
    env |= {name: value for name, value in (("LD_PRELOAD", preloads), ("LD_LIBRARY_PATH", libraries)) if value}
    return _with_queue_variables(env, spec, read_submitter(bundle) if bundle else Submitter(), rank, job)


def _cores_of(spec: JobSpec, rank: int | None) -> int:
    return spec.cores_per_rank if rank is None and not spec.batch else spec.size_at(rank or 0).cores


def _with_queue_variables(
    env: dict[str, str], spec: JobSpec, submitter: Submitter, rank: int | None, job: JobId
) -> dict[str, str]:
    """What came from the submitter stays. `--env NAME=` leaves one unset, since a program may parse an empty one."""
    cores, array = _cores_of(spec, rank), submitter.array
    ranks = int(env.get("PMI_SIZE") or sum(program.ranks for program in spec.programs))
    facts = one_rank_a_node(int(env.get("PMI_RANK") or 0), ranks, cores, spec.name, spec.input_path, spec.member, array)
    ours = {os.fsdecode(name): os.fsdecode(value) for name, value in submitter.queue_signs.items()}
    if spec.queue:
        facts, ours = Facts(), script_variables(spec, spec.queue, job, env, submitter.host, time.time())
    elif spec.batch:
        nodes = nodes_of(spec)
        facts.nodes, facts.ranks_per_node = len(nodes), len(nodes[0].slots)
        ours = dict.fromkeys(JOB_IDS, job) | node_variables(nodes)
    elif submitter.node_variables or (spec.cells and max(spec.cells.most_ranks) > 1):
        own = index_at(rank or 0, cells := cells_of(spec))
        if "PMI_SPAWNED" not in env:
            facts.node, facts.rank_on_node = own, (rank or 0) - cells[own].slots.start
            facts.nodes, facts.ranks_per_node = len(cells), max(len(cell.slots) for cell in cells)
        described = node_variables(cells, own) if submitter.node_variables else {}
        ours |= {name: described[name] for name in submitter.node_variables}
    given = spec.env.keys() - (spec.queue.exported if spec.queue else ())
    env = true_variables(facts) | env | {name: value for name, value in ours.items() if name not in given}
    return {name: value for name, value in env.items() if value or not QUEUE_VARIABLE.fullmatch(name)}


def find_executable(program: Program, cwd: Path, bundle: Path | None, env: Mapping[str, str]) -> Path:
    """Raises FileNotFoundError for a program that the site should have, and lacks."""
    if program.source == "input":
        return cwd / program.executable
    if program.source == "bundle" and bundle:
        return bundle / program.executable
    if found := shutil.which(program.executable, path=env["PATH"]):
        return Path(found)
    raise FileNotFoundError(f"{program.executable} is not installed there")
