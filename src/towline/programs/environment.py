"""Which of the submitter's environment variables and resource limits go with a job.

As under `sbatch`, all do. The exceptions are those that describe this machine or login, and variables that look like
secrets, since a job is stored and sent to other sites.
"""

import functools
import mmap
import os
import re
import resource
from collections.abc import Collection
from pathlib import Path

import msgspec

from towline.host.elf import ELF_MAGIC
from towline.programs.tools import preloaded
from towline.protocol.base import Refusal
from towline.protocol.settings import SETTINGS_VERSION, ProcessSettings

# These can change a job's results or speed, so its record and --dry-run show them.
_TUNING = re.compile(
    r"(OMP|GOMP|KMP|MKL|OPENBLAS|NPY|GFORTRAN|FORT?|HDF5|NETCDF|NWCHEM|MPI4PY)_\w+|OPENSSL_ia32cap|LD_PRELOAD|PYTHONHASHSEED|TZ"
)
_OF_THIS_MACHINE = re.compile(
    # The shell and the login
    r"_|SHLVL|(OLD)?PWD|TE?MP(DIR)?|HOST(NAME)?|MAIL|BASH_ENV|ENV|(?i:(https?|ftp|all|no|rsync)_proxy)"
    r"|(WAYLAND_)?DISPLAY|XAUTHORITY|WINDOWID|TMUX(_PANE)?|STY|KRB5CCNAME|XDG_(RUNTIME_DIR|SEAT|VTNR|SESSION_\w+)"
    r"|(SSH|DBUS|GPG|X509|VSCODE)_\w+"
    # A queue's allocation, and the node's devices
    r"|(SLURMD?|SBATCH|SRUN|PBS|LSB|LSF|SGE|FLUX|ALPS|PALS)_\w+|\w+_VISIBLE_DEVICES"
    # The launcher, MPI and the network, for which Towline stands in
    r"|(PMI|PMIX|HYDRA|HYDI|FI|UCX|PSM[23]?|HWLOC|MPIR|MPICH|I_MPI|OMPI|PRTE|TOWLINE)_\w+|MPI_LOCAL\w+"
    # The loader and the C library
    r"|LD_(?!LIBRARY_PATH$|PRELOAD$)\w+|GLIBC_\w+|LOCPATH|GCONV_PATH"
)
# These lead to this machine's commands and Python, so they stay behind if the job is to use a site's.
_PATHS = re.compile(r"(LD_LIBRARY_)?PATH|HOME|USER|LOGNAME|SHELL|PYTHON(PATH|HOME|USERBASE)|VIRTUAL_ENV|_*CONDA_\w+")
_SECRET_NAME = re.compile(
    r"SECRET|PASS(WORD|WD|PHRASE)|CREDENTIAL|TOKEN(?!IZE)|(API|ACCESS|PRIVATE)KEY|^AWS_"
    r"|(^|_)(KEY|AUTH|AUTHORIZATION|COOKIE|WEBHOOK|JWT|BEARER)($|_)|_(PASS|PWD?|PAT|DSN)$|^(BW|OP)_SESSION",
    re.IGNORECASE,
)
_SECRET_VALUE = re.compile(
    r"://[^/\s]*@"  # a URL with a user
    r"|-----BEGIN [A-Z ]*PRIVATE KEY"
    r"|(?i:\b(password|passwd|pwd|secret|token|api_?key|sig)=[^\s$\"']|\bbearer \S{8})"
    r"|\b(gh[pousr]_|github_pat_|glpat-|xox[a-z]-|[sr]k[-_]|hf_|pypi-|AIza)[\w-]{20}|\bA[KS]IA[A-Z0-9]{16}\b"
    r"|\beyJ[\w-]{8,}\.[\w-]{8,}\."  # a JSON web token
)
_ASSIGNMENT = re.compile(r"""\b(\w{1,80}) ?[=:] ?["']?([^\s"'$`]{8,})""")
_ONE_WORD = re.compile(r"[A-Za-z0-9+_-][A-Za-z0-9+/_-]{23,}=*")
_HEXADECIMAL = re.compile(r"(?=.*[a-f])[0-9a-f]{32,}", re.IGNORECASE)
_CHANGE_OF_KIND = re.compile(r"(?=[a-z][A-Z0-9]|[A-Z][0-9]|[0-9][A-Za-z]|[A-Z]{2}[a-z])")
# The other limits count all of an account's processes on one machine, or grant privileges there.
_LIMITS = (
    *(resource.RLIMIT_STACK, resource.RLIMIT_DATA, resource.RLIMIT_AS, resource.RLIMIT_MEMLOCK),
    *(resource.RLIMIT_NOFILE, resource.RLIMIT_FSIZE, resource.RLIMIT_CPU),
)


def looks_secret(name: str, value: str) -> bool:
    return bool(_SECRET_NAME.search(name) or _SECRET_VALUE.search(value)) or _looks_random(value)


def holds_secret(text: str) -> bool:
    """Whether the text of a settings file or a shell's start-up file seems to hold a secret."""
    return any(looks_secret(*pair) for pair in _ASSIGNMENT.findall(text)) or bool(_SECRET_VALUE.search(text))


def _looks_random(value: str) -> bool:
    """Whether the value looks like a random key.

    A key switches between small letters, capitals and digits far more often than the name of an experiment does.
    """
    if _HEXADECIMAL.fullmatch(value):
        return True
    if not _ONE_WORD.fullmatch(value) or len(re.findall(r"[/_-]", value)) > len(value) / 10:
        return False
    return len(_CHANGE_OF_KIND.findall(value)) > len(value) / 4


class Shell:
    """The submitting process's environment, sorted once for all members of an array."""

    def __init__(self) -> None:
        portable = {name: value for name, value in os.environ.items() if not _OF_THIS_MACHINE.fullmatch(name)}
        if tools := preloaded(portable.pop("LD_PRELOAD", "")):
            portable["LD_PRELOAD"] = ":".join(tools)
        self.secrets = frozenset(name for name, value in portable.items() if looks_secret(name, value))
        self.env = {name: value for name, value in portable.items() if name not in self.secrets}
        self.tuning = {name: v for name, v in sorted(self.env.items()) if _TUNING.fullmatch(name) and v.isprintable()}
        self.umask = _umask()
        self._modules_in = functools.cache(_modules_in)

    def settings(self, *, with_paths: bool) -> bytes:
        """The content of a bundle's SETTINGS_FILE."""
        names = sorted(name for name in self.env if with_paths or not _PATHS.fullmatch(name))
        settings = ProcessSettings(
            version=SETTINGS_VERSION,
            env={os.fsencode(name): os.fsencode(self.env[name]) for name in names},
            umask=self.umask,
            soft_limits={limit: resource.getrlimit(limit)[0] for limit in _LIMITS},
        )
        return msgspec.msgpack.encode(settings)

    def refuse_secrets(self, code: Collection[Path], given: Collection[str]) -> None:
        """Refuses a job whose code names a variable that looks like a secret, so that the user decides about it.

        Sending the secret would leak it, and holding it back would change what the program does.
        """
        folders = {path.parent for path in code if path.suffix == ".py"} if self.secrets else ()
        for path in sorted({*code, *(module for folder in folders for module in self._modules_in(folder))}):
            for name in sorted(_named_in(path, path.stat().st_mtime_ns, self.secrets.difference(given))):
                raise Refusal(
                    f"{path} names the variable {name}, which is set and looks like a secret. A job's variables are "
                    f"stored and sent to other sites. Pass it with --env {name}, or leave it out with --env {name}= "
                    "or `unset`"
                )


def _modules_in(folder: Path) -> list[Path]:
    """The Python files that a script in this folder can import by their names."""
    packages = (module for first in folder.glob("*/__init__.py") for module in first.parent.rglob("*.py"))
    return [path for path in (*folder.glob("*.py"), *packages) if path.is_file() and os.access(path, os.R_OK)]


def _umask() -> int:
    """Reads the umask from /proc. `os.umask` can read it only by changing it, which another thread might notice."""
    fields = dict(line.split(b":", 1) for line in Path("/proc/self/status").read_bytes().splitlines())
    return int(fields[b"Umask"], 8)


@functools.lru_cache(maxsize=4096)
def _named_in(path: Path, mtime_ns: int, names: frozenset[str]) -> frozenset[str]:
    """The names that occur in the file.

    In a binary any substring counts, since Fortran's strings have no separators.
    """
    if not names or not path.stat().st_size:
        return frozenset()
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        present = [name for name in names if data.find(os.fsencode(name)) >= 0]
        if data[:4] == ELF_MAGIC:
            return frozenset(present)
        return frozenset(name for name in present if re.search(rb"\b%s\b" % re.escape(os.fsencode(name)), data))
