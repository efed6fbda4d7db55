"""Which of the submitter's environment variables and resource limits go with a job.

As under `sbatch`, all do. The exceptions are those that describe this machine or login, and variables that look like
secrets, since a job is stored and sent to other sites.
"""

import contextlib
import functools
import mmap
import os
import pwd
import re
import resource
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from towline.batch.script_uses import id_lines_of
from towline.batch.variables import WITHOUT_VALUE
from towline.host.elf import ELF_MAGIC, is_elf
from towline.programs.profile.login import of_a_new_login
from towline.programs.profile.profile_trials import learn_profile, login_shells_in
from towline.programs.queue_names import QueueNames
from towline.programs.text_inputs import text_inputs
from towline.programs.tools import preloaded
from towline.protocol.base import Refusal
from towline.protocol.login_profile import Profile
from towline.protocol.queue_variables import (
    ALWAYS_TRUE,
    JOB_IDS,
    OF_A_STEP,
    OF_AN_ARRAY,
    OF_THE_NODES,
    QUEUE_VARIABLE,
    SIGN_OF_A_QUEUE,
    Facts,
    true_variables,
)
from towline.protocol.settings import (
    SETTINGS_VERSION,
    ProcessSettings,
    Submitter,
    decode_settings,
    withheld_remedy,
)
from towline.protocol.software import SYSTEM_PATH
from towline.shell.shell_text import read_script

# These can change a job's results or speed, so its record and --dry-run show them.
_TUNING = re.compile(
    r"(OMP|GOMP|KMP|MKL|OPENBLAS|NPY|GFORTRAN|FORT?|HDF5|NETCDF|NWCHEM|MPI4PY)_\w+|OPENSSL_ia32cap|LD_PRELOAD|PYTHONHASHSEED|TZ"
)
# A prefix counts only if no model would choose it. SSH is also sea surface height, and LSF large-scale forcing.
_OF_THIS_MACHINE = re.compile(
    # The shell and the login
    r"_|SHLVL|(OLD)?PWD|TMPDIR|HOSTNAME|(?i:(https?|ftp|all|no|rsync)_proxy)"
    r"|WAYLAND_DISPLAY|XAUTHORITY|WINDOWID|TMUX(_PANE)?|KRB5CCNAME|XDG_(RUNTIME_DIR|SEAT|VTNR|SESSION_\w+)"
    r"|SSH_(AUTH_(SOCK|INFO_\d+)|AGENT_\w+|CLIENT|CONNECTION|TTY|ASKPASS\w*|ORIGINAL_COMMAND|USER_AUTH|TUNNEL)"
    r"|GPG_(TTY|AGENT_INFO)|(DBUS|X509|VSCODE)_\w+"
    # A queue's allocation, and the node's devices. The index in a queue's array says which work to do, so it goes.
    # So do the user's defaults for `sbatch`, and those for `srun` that say nothing of an allocation.
    r"|(SLURM(?!_ARRAY_TASK_|_OPEN_MODE$)D?|SRUN(?!_(EXPORT_ENV|INPUT|OUTPUT|ERROR)$))_\w+|\w+_VISIBLE_DEVICES"
    r"|PBS_(O_\w+|JOB(ID|NAME|DIR|COOKIE)|NODE(FILE|NUM)|ENVIRONMENT|QUEUE|SERVER|DEFAULT|TASKNUM|MOMPORT|VNODENUM|NP"
    r"|NUM_(NODES|PPN)|(GPU|MIC)FILE|WALLTIME|VERSION|ACCOUNT|ARRAY_ID|CONF_FILE|EXEC|HOME)"
    r"|LSB_(JOB(?!INDEX)\w+|DJOB_\w+|(MCPU_)?HOSTS|QUEUE|SUB_\w+|EXEC_\w+|BATCH_JID|\w*HOSTFILE|BIND_\w+|\w*_RSRCREQ"
    r"|(ACCT_|OUTPUT|ERROR|CHK)FILE\w*|OUTDIR|INTERACTIVE|MAX_NUM_PROCESSORS|UNIXGROUP\w*|TRAPSIGS|PROJECT_NAME)"
    r"|LSF_((ENV|BIN|LIB|SERVER|LOG)DIR|VERSION|EAUTH_\w+|INVOKE_CMD|LIM_API_NTRIES|JOB_TIMESTAMP_VALUE)"
    r"|SGE_(O_\w+|ROOT|CELL|ARCH|BINARY_PATH|CLUSTER_NAME|CWD_PATH|JOB_SPOOL_DIR|STD\w+_PATH|\w+_PORT|ACCOUNT|BINDING)"
    r"|FLUX_(URI|JOB_(ID\w*|SIZE|NNODES|TMPDIR|CC)|TASK_(RANK|LOCAL_ID)|KVS_NAMESPACE|PMI_\w+|ENCLOSING_ID"
    r"|(CONNECTOR|EXEC|MODULE)_PATH|TERMINUS_SESSION|PROXY_REMOTE)|ALPS_(APP|LLI)_\w+"
    r"|PALS_(APID|APINFO|(LOCAL_)?RANKID|LOCAL_SIZE|NODEID|DEPTH|SPOOL_DIR|FD|TRANSFER|PPN|PMI|NRANKS|CPU_BIND)"
    # The launcher, MPI and the network, for which Towline stands in
    r"|(PMIX|HYDI|UCX|PSM[23]|HWLOC|MPIR|MPICH|I_MPI|OMPI|PRTE|TOWLINE)_\w+|MPI_LOCAL\w+|PSM_(DEVICES|SHAREDCONTEXTS\w*)"
    r"|PMI_(FD|PORT|ID|(LOCAL_)?(RANK|SIZE)|JOBID|DEBUG|SPAWNED|SUBVERSION|VERSION|KVSNAME|HOSTNAME|TOTALVIEW"
    r"|UNIVERSE_SIZE|CONTROL_\w+|SHARED_SECRET|CRAY_\w+|NO_\w+|MMAP_SYNC_WAIT_TIME)"
    r"|HYDRA_(BOOTSTRAP\w*|LAUNCHER\w*|HOST_FILE|IFACE|RMK|DEMUX|ENV|DEBUG|TOPO\w+|BINDING|MAPPING|MEMBIND|PROXY_\w+"
    r"|CONTROL_FD|NAMESERVER|CONFIG_FILE)"
    r"|FI_(PROVIDER\w*|HOOK|HMEM\w*|FORK_UNSAFE|UNIVERSE_SIZE|(LOG|MR|OFI|CXI|EFA|GNI|MLX|OPX|PSM\d?|SHM|SOCKETS|TCP|UCX"
    r"|UDP|VERBS)_\w+)"
    # The loader and the C library
    r"|LD_(AUDIT|BIND_NO[TW]|DEBUG(_OUTPUT)?|DYNAMIC_WEAK|HWCAP_MASK|ORIGIN_PATH|POINTER_GUARD|PROFILE(_OUTPUT)?|RUN_PATH"
    r"|SHOW_AUXV|TRACE_\w+|USE_LOAD_BIAS|VERBOSE|WARN|ASSUME_KERNEL|PREFER_MAP_32BIT_EXEC|LIBRARY_PATH_\w+|PRELOAD_\w+)"
    r"|GLIBC_TUNABLES|LOCPATH|GCONV_PATH"
)
# As under `mpiexec`, a job that is submitted within a queue's job keeps these.
_OF_THE_QUEUES_DIRECTORY = frozenset(true_variables(Facts(directory="")))
# Logins set these too, and so do models. Each stays behind only with the kind of value that a login gives it.
_SET_BY_LOGINS: dict[str, Callable[[str], object]] = {
    **dict.fromkeys(("TMP", "TEMP", "TEMPDIR"), lambda value: value.startswith("/") and os.path.isdir(value)),
    "ENV": lambda value: value.startswith("/") and os.path.isfile(value),
    "BASH_ENV": re.compile(rf"^{SYSTEM_PATH.pattern}|(?i:lmod|modules?\b)|/init/\w+$").search,  # it sets `module` up
    "HOST": lambda value: value.partition(".")[0] == os.uname().nodename.partition(".")[0],
    "MAIL": re.compile(r"/var/(spool/)?mail\b").match,
    "DISPLAY": re.compile(r".*:\d+(\.\d+)?").fullmatch,
    "STY": re.compile(r"\d+\.\D").match,
}
# These go with a job, but say only how and where `submit` was called, so they may differ in a repeat under a key.
_OF_THE_CALL = re.compile(
    r"(MAKE(FLAGS|LEVEL|OVERRIDES|_TERM(OUT|ERR)|_RESTARTS)|TERMCAP|TERM_(PROGRAM(_VERSION)?|SESSION_ID)|WINDOWPATH"
    r"|COLOR(TERM|FGBG)|LS_COLORS|(LC_TERMINAL|GNOME_TERMINAL_|KONSOLE_|KITTY_|ALACRITTY_|WEZTERM_|XTERM_|ZELLIJ)\w*"
    r"|ITERM_(SESSION_ID|PROFILE)|TERMINATOR_(UUID|DBUS_\w+)|TILIX_ID|WT_(SESSION|PROFILE_ID)|VTE_VERSION"
    r"|SHELL_SESSION_ID|SESSION_MANAGER|DESKTOP_STARTUP_ID|WSL_INTEROP|JPY_(PARENT_PID|SESSION_NAME)"
    r"|INVOCATION_ID|JOURNAL_STREAM|SYSTEMD_EXEC_PID|MANAGERPID|TRIGGER_(UNIT|TIMER_\w+)|MEMORY_PRESSURE_(WATCH|WRITE)"
    r"|CYLC_TASK_(JOB|LOG_\w+|(TRY|SUBMIT)_NUMBER)|ECF_(TRYNO|RID|JOB|JOBOUT)|AIRFLOW_CTX_TRY_NUMBER)=.*"
    r"|TERM=(xterm|screen|tmux|rxvt|linux|vt\d{3}|dumb|alacritty|foot|konsole|wezterm|putty|eterm)\b.*",
    re.DOTALL,
)
# These lead to this machine's commands and Python, so they stay behind if the job is to use a site's.
_PATHS = re.compile(r"PATH|HOME|USER|LOGNAME|SHELL|PYTHON(HOME|USERBASE)|VIRTUAL_ENV|_*CONDA_\w+")
_SEARCH_PATHS = ("LD_LIBRARY_PATH", "PYTHONPATH")  # of these, only the entries of the system and of Python stay behind
_OF_THE_SYSTEM = re.compile(r"/usr/.*/(site|dist)-packages|/(usr/)?lib\w*(/.*)?")
_PACKAGES = re.compile(r"(.*)/lib\w*/python[\d.]*/(site|dist)-packages")
# In base64, which looks random. The second holds an earlier value of the variable whose name follows.
_LMODS_STATE, _LMODS_STACK = re.compile(r"_ModuleTable\d+_"), "__LMOD_STACK_"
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
_TOO_PLAIN_FOR_A_SECRET = re.compile(r"[-+]?(\d{1,3}|\d{0,3}\.\d{1,3})|(?i:true|false|yes|no|on|off)")
_VALUE = r"""["']?([^\s"'$`]{8,})"""
_ASSIGNMENTS = (re.compile(rf"\b(\w{{1,80}}) ?[=:] ?{_VALUE}"), re.compile(rf"\bsetenv[ \t]+(\w+)[ \t]+{_VALUE}"))
_MEMBER = re.compile(rf'\b(\w{{1,80}})"?[ \t]*[=:][ \t(]*{_VALUE}')  # as in JSON, or in aligned columns
_QUOTED_PASSWORD = re.compile(r"""(?i)pass(?:word|wd|phrase)"?[ \t]*[=: \t][ \t]*["'](?=\w[^"'$`\n]{7,}["'])""")
_BARE_PASSWORD = re.compile(r"(?im)^[ \t]*[\w.-]{0,80}pass(?:word|wd|phrase)[ \t]*[=:][ \t]*\w[^$`#;\n]{6,}\w")
_SURELY_SECRET_NAME = re.compile(r"(?i)(secret|pass(word|wd|phrase)|(api|access|auth|private|secret)_?(key|token))$")
_TOKEN = re.compile(r"(?i).*token=(?![<\[]).*\d.*")  # a tokenizer's is in brackets, or has no digit
_ONE_WORD = re.compile(r"[A-Za-z0-9+_-][A-Za-z0-9+/_-]{23,}=*")
_HEXADECIMAL = re.compile(r"(?=.*[a-f])[0-9a-f]{32,}", re.IGNORECASE)
_CHANGE_OF_KIND = re.compile(r"(?=[a-z][A-Z0-9]|[A-Z][0-9]|[0-9][A-Za-z]|[A-Z]{2}[a-z])")
# The other limits count all of an account's processes on one machine, or grant privileges there.
_LIMITS = (
    *(resource.RLIMIT_STACK, resource.RLIMIT_DATA, resource.RLIMIT_AS, resource.RLIMIT_MEMLOCK),
    *(resource.RLIMIT_NOFILE, resource.RLIMIT_FSIZE, resource.RLIMIT_CPU),
)


def looks_secret(name: str, value: str) -> bool:
    if _TOO_PLAIN_FOR_A_SECRET.fullmatch(value) or _LMODS_STATE.fullmatch(name):
        return False
    is_random = _looks_random(value) and not name.startswith(_LMODS_STACK)
    return bool(_SECRET_NAME.search(name) or _SECRET_VALUE.search(value)) or is_random


def holds_secret(text: str) -> bool:
    """Whether the text of a settings file or a shell's start-up file seems to hold a secret."""
    text = text.replace("\\\n", " ")
    if _SECRET_VALUE.search(text) or any(looks_secret(*pair) for each in _ASSIGNMENTS for pair in each.findall(text)):
        return True
    if _QUOTED_PASSWORD.search(text) or _BARE_PASSWORD.search(text):  # which may have spaces
        return True
    # These are mostly data, in which a hash or a `time_key` is no sign by itself.
    members = (pair for pair in _MEMBER.findall(text) if _SECRET_NAME.search(pair[0]))
    return any(
        _SURELY_SECRET_NAME.search(name) or _TOKEN.match(f"{name}={value}") or _looks_random(value)
        for name, value in members
    )


def _looks_random(value: str) -> bool:
    """Whether the value looks like a random key.

    A key switches between small letters, capitals and digits far more often than the name of an experiment does.
    """
    if _HEXADECIMAL.fullmatch(value):
        return True
    if not _ONE_WORD.fullmatch(value) or len(re.findall(r"[/_-]", value)) > len(value) / 10:
        return False
    return len(_CHANGE_OF_KIND.findall(value)) > len(value) / 4


def lasting_settings(data: bytes) -> bytes:
    """The content of a SETTINGS_FILE, less what may differ in a repeat."""
    settings = decode_settings(data)
    # A model may have a variable of these names too, so each counts as the call's only beside its setter's other one.
    passing = {name for name, other in ((b"MFLAGS", "MAKELEVEL"), (b"WINDOW", "STY")) if other in os.environ}
    passing |= {
        name for name, value in settings.env.items() if _OF_THE_CALL.fullmatch(os.fsdecode(name + b"=" + value))
    }
    defaults = (b"SBATCH_", b"SRUN_", b"SLURM_OPEN_MODE")  # earlier releases sent none
    passing |= {name for name in settings.env if name.startswith(defaults)}
    settings.env = {name: value for name, value in settings.env.items() if name not in passing}
    return msgspec.msgpack.encode(settings)


def _is_of_this_machine(name: str, value: str) -> bool:
    if name in _OF_THE_QUEUES_DIRECTORY:
        return False
    return bool(_SET_BY_LOGINS[name](value) if name in _SET_BY_LOGINS else _OF_THIS_MACHINE.fullmatch(name))


def _is_of_an_installation(entry: str) -> bool:
    """The system's libraries, or the packages of a Python that stays here. What `pip --prefix` installed is neither."""
    packages = _PACKAGES.fullmatch(entry)
    return bool(_OF_THE_SYSTEM.fullmatch(entry) or (packages and any(Path(packages[1], "bin").glob("python*"))))


class Shell:
    """The submitting process's environment, sorted once for all members of an array."""

    def __init__(self, environ: Mapping[str, str] = os.environ) -> None:
        self.environ = dict(environ)  # a copy, since os.environ is slow to read
        portable = {name: value for name, value in self.environ.items() if not _is_of_this_machine(name, value)}
        if tools := preloaded(portable.pop("LD_PRELOAD", "")):
            portable["LD_PRELOAD"] = ":".join(tools)
        self.secrets = frozenset(name for name, value in portable.items() if looks_secret(name, value))
        self.env = {name: value for name, value in portable.items() if name not in self.secrets}
        self.tuning = {name: v for name, v in sorted(self.env.items()) if _TUNING.fullmatch(name) and v.isprintable()}
        self.umask, self.is_batch, self.broadcasts = _umask(), False, False
        self.array: list[int] = []  # this and the next are as in `Submitter`
        self.withheld_stdin = ""
        self.submits = False  # the job is seen to name `sbatch` or `qsub`
        self.code: set[Path] = set()  # the binaries and scripts that it is seen to run
        self.given: Collection[str] = ()  # the names of `--env`
        self._kept = self._of_the_queue = self._of_two_arrays = frozenset[str]()
        self._queue_names = QueueNames(frozenset())
        self._modules_in = functools.cache(_modules_in)
        self._secrets_in_inputs = functools.cache(self._find_secrets_in_inputs)

    def set_queue(self, *, is_batch: bool, has_directives: bool, has_key: bool) -> None:
        """Decides which of a queue's variables the job has. Under `mpiexec` it would have all of the submitter's.

        A repeat under a key may come from another allocation, so nothing of this one may reach that job's output.
        """
        self.is_batch = is_batch
        if has_directives:  # it has what its queue would set, and nothing of a job from within which it is submitted
            self.env = {name: value for name, value in self.env.items() if name not in _OF_THE_QUEUES_DIRECTORY}
            self._of_the_queue, self._queue_names = WITHOUT_VALUE, QueueNames(frozenset(), only=WITHOUT_VALUE)
            return
        left = frozenset(filter(QUEUE_VARIABLE.fullmatch, os.environ.keys() - self.env.keys())) - ALWAYS_TRUE
        if is_batch:
            self._kept = OF_THE_NODES.union(JOB_IDS, OF_A_STEP)
        elif not has_key:
            self._kept = frozenset(name for name in left if name in OF_THE_NODES or SIGN_OF_A_QUEUE.fullmatch(name))
        self._of_the_queue = left - self._kept - self.secrets
        self._queue_names = QueueNames(self._of_the_queue)

    def set_array(self, members: Collection[int]) -> None:
        """As under `sbatch`, the job's own array takes the place of one from within which it is submitted."""
        if members:
            self.array, self._of_two_arrays = [len(members), min(members), max(members)], OF_AN_ARRAY & {*self.env}
            self._of_two_arrays = frozenset() if self.is_batch else self._of_two_arrays
            self.env = {name: value for name, value in self.env.items() if name not in OF_AN_ARRAY}

    @functools.cached_property
    def for_sites_software(self) -> dict[str, str]:
        """The variables of a job that uses the sites' commands and Python."""
        env = {name: value for name, value in self.env.items() if not _PATHS.fullmatch(name)}
        pythons = tuple(os.path.join(top, "") for top in map(self.env.get, ("CONDA_PREFIX", "VIRTUAL_ENV")) if top)
        for name in _SEARCH_PATHS:
            entries = (each for each in env.pop(name, "").split(":") if not each.startswith(pythons))
            own = (each for each in entries if not _is_of_an_installation(each.rstrip("/")))
            env |= {name: value} if (value := ":".join(own)) else {}
        return env

    def _variables(self, *, with_paths: bool) -> dict[bytes, bytes]:
        env = self.env if with_paths else self.for_sites_software
        return {os.fsencode(name): os.fsencode(env[name]) for name in sorted(env)}

    @functools.cached_property
    def login(self) -> "Shell | None":
        """A new one, if the job may need it. If the profile fails, so does only a call that asks for its variables."""
        with contextlib.suppress(Refusal):
            return Shell(of_a_new_login("")) if self.submits else None
        return None

    def profiles(self, inputs: Collection[Path], *, with_paths: bool) -> dict[str, Profile]:
        """For the login scripts that the job may submit. If a profile fails, so does only a call that needs it."""
        if not self.submits:
            return {}
        scripts = {(path.name, read_script(path)) for path in self.code if not is_elf(path)}
        texts = ((path, text) for top in inputs for path, text in text_inputs(top) if text.startswith(b"#!"))
        scripts |= {(os.path.basename(os.fsdecode(path)), os.fsdecode(text)) for path, text in texts}
        text, profiles = "\n".join(sorted(code for _, code in scripts)), {}

        def sent(env: Mapping[str, str]) -> dict[bytes, bytes]:
            return Shell(env)._variables(with_paths=with_paths)

        for kind, shell in login_shells_in(text).items():
            with contextlib.suppress(Refusal):
                profiles[kind] = learn_profile(shell, self.environ, (self.login or self).environ, scripts, sent)
        return profiles

    @functools.cached_property
    def _id_lines(self) -> dict[str, str]:
        paths = (path for path in sorted(self.code) if self.submits and not is_elf(path))
        return id_lines_of({str(path): read_script(path) for path in paths})

    def settings(self, *, with_paths: bool) -> bytes:
        """The content of a bundle's SETTINGS_FILE."""
        settings = ProcessSettings(
            version=SETTINGS_VERSION,
            env=self._variables(with_paths=with_paths),
            umask=self.umask,
            soft_limits={limit: resource.getrlimit(limit)[0] for limit in _LIMITS},
        )
        return msgspec.msgpack.encode(settings)

    def notes(self, command_dirs: Iterable[str], *, with_home: bool, with_paths: bool) -> Submitter:
        """The content of a bundle's SUBMITTER_FILE."""
        signs = map(os.fsencode, sorted(self._kept.intersection(os.environ) - OF_THE_NODES))
        submitter = Submitter(
            withheld=list(map(os.fsencode, (*sorted(self.secrets), *sorted(self._of_the_queue)))),
            queue_signs={name: os.environb[name] for name in signs},
            node_variables=sorted(self._kept & OF_THE_NODES),
            array=self.array,
            host=os.uname().nodename * self.is_batch,
            broadcasts=self.broadcasts,
            withheld_stdin=self.withheld_stdin,
            watches_python=True,
            id_lines=self._id_lines,
            command_dirs=list(map(os.fsencode, command_dirs)),
        )
        if self.login:
            submitter.login_env = self.login._variables(with_paths=with_paths)
            submitter.tuning = [name for name in self.tuning if name not in self.given]
        with contextlib.suppress(KeyError):  # a container's account may have no entry
            if with_home and (account := pwd.getpwuid(os.getuid())):
                submitter.user, submitter.home = os.fsencode(account.pw_name), os.fsencode(account.pw_dir)
        return submitter

    def refuse_secrets(
        self,
        code: Collection[Path],
        imported: Callable[[], set[Path]],
        inputs: Path,
        texts: Sequence[str],
        given: Collection[str],
    ) -> None:
        """Refuses a job that names a variable which looks like a secret, so that the user decides about it.

        Sending the secret would leak it, and holding it back would change what the program does. `inputs` is the input
        directory, and `texts` are the job's commands.
        """
        if not (secrets := self.secrets.difference(given)):
            return
        folders = {path.parent for path in code if path.suffix == ".py"}
        paths = sorted({*code, *imported(), *(module for folder in folders for module in self._modules_in(folder))})
        uses = [(str(path), _named_in(path, path.stat().st_mtime_ns, secrets)) for path in paths]
        uses += [("the job's command", _words_among(secrets, os.fsencode("\n".join(texts))))]
        for user, names in (*uses, *self._secrets_in_inputs(inputs)):
            for name in sorted(names & secrets):
                raise Refusal(f"{user} names the variable {name}, {withheld_remedy(name)}")

    @functools.cached_property
    def _queues_with_values(self) -> set[str]:
        true = ALWAYS_TRUE | self._kept | (OF_AN_ARRAY if self.array else frozenset())
        return {*filter(QUEUE_VARIABLE.fullmatch, self.env), *true}

    def refuse_queue_variables(
        self, code: Collection[Path], inputs: Path, texts: Sequence[str], given: Mapping[str, str]
    ) -> None:
        """Refuses a job that would read one of a queue's variables as empty, or one that could have two values."""
        self._queue_names.refuse_empty(code, inputs, texts, self._queues_with_values, given)
        if twofold := self._of_two_arrays.difference(given):
            named = [_named_in(path, path.stat().st_mtime_ns, twofold) for path in code]
            for name in sorted(_words_among(twofold, os.fsencode("\n".join(texts))).union(*named)):
                raise Refusal(
                    f"the job names {name}, which may mean its own array or the one that it is submitted from. Pass"
                    f" your shell's value with --env {name}, or unset it there to get the job's own"
                )

    def _find_secrets_in_inputs(self, directory: Path) -> list[tuple[str, frozenset[str]]]:
        found = ((str(path), _words_among(self.secrets, text)) for path, text in text_inputs(directory))
        return [(path, names) for path, names in found if names]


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
        if data[:4] == ELF_MAGIC:
            return frozenset(name for name in names if data.find(os.fsencode(name)) >= 0)
        return _words_among(names, data)


def _words_among(names: Collection[str], text: bytes | mmap.mmap) -> frozenset[str]:
    present = (name for name in names if text.find(os.fsencode(name)) >= 0)
    return frozenset(name for name in present if re.search(rb"\b%s\b" % re.escape(os.fsencode(name)), text))
