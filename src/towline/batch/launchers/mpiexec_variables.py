"""The variables that stand for flags of `mpiexec`. Modules set many others, which change only speed."""

import re
from collections.abc import Mapping

from towline.batch.launchers.options import Allocation, CannotHonour, Given, Options

REFUSED_VARIABLES = re.compile(
    r"HYDRA_(ENV|CONFIG_FILE)|PALS_(SOFT|UMASK|CONFIGFILE|PROCINFO_FILE)"
    r"|(OMPI_MCA_orte|PRTE_MCA_prte)_((tag|timestamp|xml)_output|output_filename|abort_on_non_zero_status|fork_agent)"
)
# By option. The later of two wins.
_OF_HYDRA = {
    "ranks": "PALS_NRANKS",
    "per node": "PALS_PPN I_MPI_PERHOST",
    "hosts": "PALS_HOSTLIST",
    "host file": "PALS_HOSTFILE HYDRA_HOST_FILE I_MPI_HYDRA_HOST_FILE",
    "depth": "PALS_DEPTH",
    "every directory": "PALS_WDIR",
    "path": "PALS_PATH",
    "label": "PALS_LABEL",
    "kill": "PALS_ABORT_ON_FAILURE",
    "timeout": "MPIEXEC_TIMEOUT I_MPI_MPIEXEC_TIMEOUT I_MPI_JOB_TIMEOUT",
}
_PARAMETERS = {
    "mapping": "rmaps_base_schedule_policy rmaps_base_mapping_policy rmaps_default_mapping_policy mapby",
    "pattern": "rmaps_ppr_pattern rmaps_base_pattern",
    "per node": "rmaps_ppr_n_pernode rmaps_base_n_pernode",
    "one per node": "rmaps_ppr_pernode rmaps_base_pernode",
    "hardware": "rmaps_ppr_n_persocket rmaps_base_n_persocket rmaps_rank_file_path orte_rankfile hwloc_base_cpu_list"
    " hwloc_base_cpu_set hwloc_default_cpu_list",
    "cores": "rmaps_base_cpus_per_rank rmaps_base_cpus_per_proc",
    "not the first": "rmaps_base_no_schedule_local",
    "hosts": "orte_default_dash_host prte_default_dash_host",
    "host file": "orte_default_hostfile prte_default_hostfile",
}
_OF_OPEN_MPI = {
    option: " ".join(f"{start}_MCA_{name}" for name in names.split() for start in ("OMPI", "PRTE"))
    for option, names in _PARAMETERS.items()
} | {"timeout": "MPIEXEC_TIMEOUT"}
_BY_NAME = {
    "ibrun": {"per node": "IBRUN_TASKS_PER_NODE"},
    "aprun": {"every directory": "APRUN_WDIR", "label": "APRUN_LABEL", "kill": "APRUN_ABORT_ON_FAILURE"},
}
_OFF = ("", "0", "false", "no", "off", "disabled", "none")
_EVERY_SLOT = ("all", "allcores")  # values of I_MPI_PERHOST
# A flag overrides the variables of its whole group.
_GROUPS = ({"hosts", "host file"}, {"per node", "one per node", "mapping", "hardware"})


def defaults_of(launcher: str, job: Allocation, env: Mapping[str, str], flags: Options) -> Options:
    """What the variables give, and the `flags` do not."""
    is_open_mpi, found = job.mpi.startswith("openmpi"), Options()
    if job.mpi == "mpich" and job.is_mpi_known:
        env = {name: value for name, value in env.items() if not name.startswith("I_MPI_")}
    usual = {} if launcher == "aprun" else _OF_OPEN_MPI if is_open_mpi else _OF_HYDRA
    for table in (usual, _BY_NAME.get(launcher, {})):
        for option, names in table.items():
            for name in (name for name in names.split() if env.get(name, "").lower() not in _OFF):
                found[option] = Given(name, env[name])
    if is_open_mpi and "seq" in (env.get("OMPI_MCA_rmaps"), env.get("PRTE_MCA_rmaps")) and "ranks" not in flags:
        raise CannotHonour("needs -n beside the parameter rmaps=seq")
    if pattern := found.pop("pattern", None):
        found["mapping"] = Given(pattern.flag, f"ppr:{pattern.text}")
    if found.text("per node").lower() in _EVERY_SLOT:
        del found["per node"]
    overridden = {option for group in _GROUPS if not group.isdisjoint(flags) for option in group}
    return Options({option: given for option, given in found.items() if option not in overridden})
