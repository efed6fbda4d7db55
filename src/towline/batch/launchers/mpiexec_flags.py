"""The flags of `mpiexec` in MPICH, Intel MPI, Open MPI and Cray's PALS, and of the launchers that resemble it.

A script may have been written for another launcher than its program's MPI suggests, so each takes the others' flags
too. The few that mean two things go by the job's MPI. Any of them may be written with one dash or two.
"""

from towline.batch.launchers.options import HINT, Flag, table
from towline.protocol.jobs import Mpi

_SHARED = table(
    {
        "n np c": Flag("ranks"),
        "ppn perhost grr N npernode": Flag("per node"),
        "pernode rr": Flag("one per node", 0),
        "host hosts hostlist H": Flag("hosts"),
        "f hostfile machinefile machine default-hostfile": Flag("host file"),
        "configfile app": Flag("config file"),
        "nolocal skip-launch-node": Flag("not the first", 0),
        "map-by": Flag("mapping"),
        # With these, the number of ranks would follow from the hardware.
        "npersocket ppr rankfile rf cpu-set cpu-list": Flag("hardware"),
        "cpus-per-proc cpus-per-rank": Flag("cores"),
        "use-hwthread-cpus": Flag("hardware", 0),
        "wdir wd": Flag("directory"),
        "gwdir": Flag("every directory"),
        "path gpath": Flag("path"),
        "x": Flag("variable"),
        "env": Flag("variable", 2),
        "genv": Flag("global variable", 2),
        "mca gmca": Flag("parameter", 2),
        "prtemca": Flag("runtime's parameter", 2),
        "stdin": Flag("readers"),
        "l label prepend-rank": Flag("label", 0),
        "tag-output": Flag("tag", 0),
        "prepend-pattern": Flag("label pattern"),
        "outfile-pattern outfile": Flag("output"),
        "errfile-pattern errfile": Flag("error"),
        "output": Flag("output modes"),
        "merge-stderr-to-stdout": Flag("merge", 0),
        "timeout": Flag("timeout"),
        "abort-on-failure": Flag("kill", 0),
        "depth": Flag("depth"),
        # Binding. Every rank gets all of the launcher's variables, as it does under a queue.
        "bind-to binding rank-by membind mem-bind cpu-bind topolib envlist genvlist rlimits": Flag(HINT),
        "bind-to-core bind-to-socket bind-to-none bycore byslot bynode bysocket oversubscribe nooversubscribe envall"
        " genvall envnone genvnone": Flag(HINT, 0),
        # How the launcher reaches its nodes, and what it says about that.
        "launcher launcher-exec bootstrap bootstrap-exec rmk demux iface localhost prefix launch-agent pmi"
        " display": Flag(HINT),
        "pmixmca": Flag(HINT, 2),
        "allow-run-as-root noprefix v verbose q quiet report-bindings display-map display-allocation display-topo"
        " display-devel-map print-rank-map print-all-exitcodes prot ordered-output line-buffer no-transfer transfer"
        " no-vni enable-x disable-x silent-abort cleanup preload-binary disable-hostname-propagation"
        " report-state-on-timeout get-stack-traces": Flag(HINT, 0),
    }
)
_OF_HYDRA = _SHARED | table({"s": Flag("readers"), "d": Flag("depth")})
_OF_OPEN_MPI = _SHARED | table({"s d": Flag(HINT, 0)})
_BY_NAME = {
    "aprun": table(
        {
            "n pes": Flag("ranks"),
            "N pes-per-node": Flag("per node"),
            "e environment-override": Flag("global variable"),
            "wdir": Flag("directory"),
            "d cpus-per-pe": Flag("depth"),
            "j cc cpu-binding S pes-per-numa-node m memory-per-pe r p-state": Flag(HINT),
            "b bypass-app-transfer B batch-args q quiet ss T sync-output": Flag(HINT, 0),
        }
    ),
    "ibrun": table({"n np": Flag("ranks"), "o": Flag("offset")}),
}


def flags_of(launcher: str, mpi: Mpi) -> dict[str, Flag]:
    return _BY_NAME.get(launcher, _OF_OPEN_MPI if mpi.startswith("openmpi") else _OF_HYDRA)
