"""What a job brings from the submitter's machine, besides its input directory: the layout of its bundle.

    root/PATH       what the submitter had at /PATH. The job's processes find it at that path.
    glibc/N/        a loader with its C library        locale/NAME      the submitter's locales
    software.json   a `Software`                       survey.msgpack   a `Survey`
    stdin           input for rank 0                   settings.msgpack and submitter.msgpack: see settings.py

The first release wrote bin/NAME and lib/NAME, and a `FirstSoftware` if the job brought its own glibc.
"""

import json
import os
import re
import stat

import msgspec
from blake3 import blake3

from towline.protocol.base import Record
from towline.protocol.versions import check_version

SOFTWARE_VERSION = 2
SOFTWARE_FILE = "software.json"
SURVEY_FILE = "survey.msgpack"
COPIES = "root"
OPEN_MPI_COMPONENTS = "/towline-open-mpi"  # a made-up path, at which the job sees Open MPI's components
LISTINGS = "/towline-listings"  # below it, a node shows the names of directories whose files it lacks
UNLISTED = "/towline-unlisted"  # below it, a node has stand-ins for directories that may be opened but not listed
ICONV_LINK = "gc"  # in the run directory. Its path must be no longer than that of any system's modules
NAME_HASH_BYTES = 8
UNKNOWN_IDENTITY = 1

# As every process of a job sees them, on every node.
BUNDLE_PATH = "/dev/fd/1023/root-bundle"
RUN_PATH = "/proc/self/fd/1023"
SCRIPT_FILE = "batch-script"  # in the run directory: a batch script as it was submitted
SPARE_SCRIPT = f"spool/{SCRIPT_FILE}"  # the same, as the name of a script that has no file of its own
JOB_PATH = "/dev/fd/800"

# What an operating system installs. Every machine has its own, and no two are alike.
SYSTEM_PATH = re.compile(r"/(usr|s?bin|lib\w*|etc|var|run)(/|$)")
# Folders in which many programs keep caches and settings, and that any of them makes if it is missing.
CACHES_FOLDER = re.compile(r".*/\.(cache|config)")
# Caches that their owners make again from their inputs, or do without.
_REBUILT_CACHE = (
    r"__pycache__|\.nv|\.fontconfig|\.ccache|\.triton|\.cupy/kernel_cache"
    r"|\.?cache/(fontconfig|matplotlib|pip|uv|numba|ccache|sccache|go-build|cython|pythran|jedi|parso|python-entrypoints"
    r"|fenics|dijitso|pyop2|tsfc|pytools|pyopencl|pycuda|pocl|loopy|codepy|torch_extensions|torch/kernels|arviz"
    r"|mesa_shader_cache\w*|radv_builtin_shaders\d*|nvidia|comgr|miopen|neo_compiler_cache|libsycl_cache|gstreamer-[\d.]+"
    r"|dconf|ibus|lmod|conda|conda-anaconda-tos|mamba/proc|ImageMagick|babl|gegl-[\d.]+)"
)
# Where a change fails as on a read-only disk, and the job goes on. It adds Julia's compiled packages, and folders that
# libraries make as they start.
KNOWN_CACHE = re.compile(
    rf".*/({_REBUILT_CACHE}|compiled/v\d+\.\d+)(/.*)?|/var/cache/(ldconfig|man)(/.*)?"
    r"|.*/\.(cache|config)/(matplotlib|astropy|yt|ipython|jupyter|pulse|ibus|procps|Kitware|ParaView|conda|mamba)"
    r"|.*/mamba/proc/\.mamba-is-writable-check-delete-me"  # wherever XDG_CACHE_HOME leads
)
# What describes the machine that a program runs on. It is always the site's, and may be absent there.
MACHINES_PATH = re.compile(
    r"/(proc|sys|boot)(/.*)?|/dev(/(?!shm(/|$)).*)?|/run(/(?!media(/|$)).*)?"
    r"|/dev/shm/((sem\.|mpich|__KMP|pym-|ucx).*|towline-\d+(/.*)?)"
    r"|/tmp/\.(X11|ICE|XIM|font)-unix(/.*)?|/tmp/\.X\d+-lock"
    r"|/var/(run|log|lock|spool|(db|cache)/(nscd|ldconfig)|lib/(sss|nscd|dpkg|apt|rpm|dbus|systemd|ca-certificates))(/.*)?"
    r"|/usr/(local/)?(share|lib)/(ssl|ca-certificates|crypto-policies|terminfo|debug|os-release)(/.*)?|/lib/terminfo(/.*)?"
    # Accounts, names and the network; the system's identity; security; shells and terminals; devices, MPI and queues
    r"|/etc/(passwd|group|g?shadow|login\.defs|hosts(\.\w+)?|host(name|id|\.conf)|resolv\.conf|nsswitch\.conf|default/nss"
    r"|gai\.conf|net(works|group|config|svc\.conf)|protocols|services|rpc|ld\.so\.[\w.]+|[mf]s?tab|machine-id"
    r"|[\w.-]+-release|(debian|slackware)[-_]version|issue|sysconfig/network[\w-]*|systemd|dpkg|apt|locale\.(conf|gen)"
    r"|ssl|pki|ssh|selinux|security|pam\.d|krb5\.[\w.]+|gss|sasl2|(open)?ldap|gcrypt|gnutls|crypto-policies|system-fips"
    r"|pip\.conf|gitconfig|profile(\.d)?|bash(rc|\.bashrc|\.bash_logout|_completion(\.d)?)|csh(\.\w+)?|zsh|inputrc|shells"
    r"|terminfo|libibverbs\.d|libnl(-3)?|rdma|ucx|OpenCL|hwloc|mpich\.conf|openmpi|pmix|libfabric\.conf|slurm|munge"
    r"|pbs\.conf|towline)(/.*)?"
    rf"|.*/(\.terminfo|{_REBUILT_CACHE})(/.*)?"
    r"|.*/share/man"  # `manpath` looks for one beside each folder on PATH
)
# These suit only the C library that they were made for.
LIBC_DATA = re.compile(r"/usr/(lib|share)/locale(-langpack)?(/.*)?|/etc/locale\.alias|.*/gconv(/.*)?")
# Where people keep their keys
KEYS_PATH = re.compile(
    r"/\.(ssh|aws|azure|gnupg|kube|docker|globus|netrc|pgpass|git-credentials|cdsapirc|s3cfg|pypirc)(/|$)"
    r"|/\.config/(gcloud|gh|rclone)(/|$)|/id_(rsa|dsa|ecdsa|ed25519)$|/(krb5cc|x509up)_[^/]*$|/credentials/authority\.key$"
)
# Never brought unasked.
SECRET_PATH = re.compile(
    rf"{KEYS_PATH.pattern}|/\.(towline|env|\w*_history)(/|$)|/keyrings(/|$)"
    r"|/\.(pip|config/pip|condarc|npmrc|ncrc|daprc|dodsrc|urs_cookies|wgetrc|curlrc)(/|$)"  # how to reach servers
)
# A login shell's start-up files, which belong to the machine that the shell runs on unless the job names them.
LOGIN_FILE = re.compile(
    r"\.((bash_|z)?(profile|login|logout)|(bash|zsh|t?csh|ksh|input|module)rc|zshenv|lmod\.d(/.*)?)"
)
NEVER_LISTED = (".git", "__pycache__")  # a listing is true without these
# Compilers and interpreters that need the rest of their installation.
SITES_TOOL = re.compile(
    r"(pypy|python2|ruby|julia|R|Rscript|java|node|lua|tclsh)[\d.]*|(cc|c\+\+|gcc|g\+\+|gfortran|f77|f95|clang|ld|as)(-\d+)?"
)
# What those tools start. Like them it is the site's, but it travels if a script names it.
TOOLS_HELPER = re.compile(
    r"([\w.]+-linux(-gnu)?-)?(cc|c\+\+|cpp|gcc|g\+\+|gfortran|ld(\.\w+)?|as|ar|ranlib|nm|strip|objdump|objcopy|readelf)(-\d+)?"
)
# Commands that tell of the machine or set a login up. Libraries and a site's profile run them unasked.
MACHINES_COMMAND = re.compile(
    r"ls(cpu|pci|mem|blk|mod|b_release|topo[\w-]*)|hwloc-\w+|numa(ctl|stat)|taskset|chrt|ionice|prlimit|nvidia-smi|rocm[\w-]+"
    r"|ps|top|free|uptime|vmstat|pgrep|pidof|ip|ifconfig|ss|mount|findmnt|quota|ldconfig(\.real)?|getconf|getent|locale"
    r"|hostnamectl|systemd-[\w-]+|systemctl|dnsdomainname|groups|who|w|file|dpkg[\w-]*|rpm|gpg\w*|git-[\w-]+|ssh-\w+"
    r"|tput|tset|mesg|dircolors|lesspipe(\.sh)?|manpath|run-parts|locale-check|flatpak|grepconf\.sh|lmod|pkg-?conf(ig)?"
)
# These commands never travel: those tools, and what belongs to the site, as `srun` does.
SITES_COMMAND = re.compile(
    rf"{SITES_TOOL.pattern}|(zsh|git|ssh|scp|modulecmd|ldd|mpi\w+(\.\w+)?)[\d.]*"
    r"|s(run|batch|queue|control|info|acct|cancel)|q(sub|stat|del)"
)


class Software(Record):
    """Paths are the submitter's, and hold no links unless they end in one."""

    version: int
    loaders: dict[str, str] = {}  # paths in the bundle, by the path under which programs ask for them
    env: dict[str, str] = {}  # only for processes that run on those loaders
    # The text of each link, by path. Links that stay inside a whole directory are entries of the tree instead.
    links: dict[str, str] = {}
    # Paths that were brought whole: everything at or below them is in the bundle or in `left_behind`.
    whole: list[str] = []
    left_behind: list[str] = []  # the tree has an empty file in the place of each
    listable: list[str] = []  # directories of which only the modules or the libraries were brought
    libraries: dict[str, str] = {}  # by name, where the first program that needs each library finds it
    wrappers: dict[str, str] = {}  # scripts such as pyenv's that choose a Python, and the one that each chose
    imposed: list[str] = []  # names in `libraries` that are used whatever a search would find
    iconv_modules: str = ""  # a directory whose files glibc loads unseen, so that they are fetched together


class Listing(msgspec.Struct, array_like=True):
    """The hashes of the names in one directory, end to end."""

    directories: bytes
    identities: list[int]  # of those directories, or UNKNOWN_IDENTITY
    others: bytes
    links: bytes = b""  # see `link_hash`
    kinds: dict[bytes, int] = {}  # by the names themselves, as in st_mode. Only for the system's directories and PATH
    marks: bytes = b""  # the `mark_of` this directory, and of each of those whose identity is known


class NamedFile(msgspec.Struct, array_like=True):
    """A file that the job names, and that stayed behind."""

    size_bytes: int
    mtime_ns: int
    fingerprint: str = ""  # none for a file that is private or very large
    ctime_ns: int = 0  # an older survey has none


class Survey(Record):
    """What else the submitter had near the job. It tells a file that was not brought from one that did not exist."""

    listings: dict[bytes, Listing]  # by the hash of each directory's path
    library_dirs: list[bytes] = []  # those that the loader's cache leads to
    cached_libraries: dict[bytes, int] = {}  # by the hash of its name, the index of each library's directory in those
    named: dict[bytes, NamedFile | None] = {}  # by the hash of each path. None: there was nothing
    disks: list[int] = []  # the `disk_of` the directories. A survey that has none cannot vouch for a site's files
    watches_own_files: bool = False  # see `LeftBehind.is_watched`. A job without it meets no new check
    # The `build_of` each command on PATH, by the hash of its name. A job whose survey has None meets the older checks.
    commands: dict[bytes, list[bytes]] | None = None


def name_hash(name: str) -> bytes:
    return blake3(os.fsencode(name)).digest(NAME_HASH_BYTES)


def link_hash(path: str) -> bytes:
    """The hash of a symbolic link's name and text."""
    return name_hash(f"{os.path.basename(path)}/{os.readlink(path)}")


def kind_of(entry: os.DirEntry[str]) -> int:
    return stat.S_IFLNK if entry.is_symlink() else stat.S_IFDIR if entry.is_dir() else stat.S_IFREG


def identity_of(status: os.stat_result) -> int:
    """A number that shows whether a node sees the very same directory as the submitter.

    It includes the time, since the roots of different file systems share inode numbers.
    """
    return int.from_bytes(name_hash(f"{status.st_ino} {status.st_mtime_ns}")) | 2


def disk_of(path: str) -> int:
    """A number for the file system. Many have no id but that of their device, and then their size counts too."""
    disk = os.statvfs(path)
    return int.from_bytes(name_hash(f"{disk.f_fsid} {0 if disk.f_fsid >> 32 else disk.f_blocks}"))


def mark_of(directory: str, disk: int, status: os.stat_result) -> bytes:
    """Shows whether a node sees the very same directory as the submitter, even if files have been added to it."""
    return name_hash(f"{directory} {disk} {status.st_ino}")


class FirstLoader(Record):
    path: str  # in the bundle, beside its C library
    takes_argv0: bool  # from glibc 2.33


class FirstSoftware(Record):
    """Version 1."""

    version: int
    loaders: dict[str, FirstLoader]  # by the path under which programs ask for it
    aliases: dict[str, str]  # a path that a process may run, and the file of the bundle that runs in its place
    pythons: list[str]  # files of the bundle that must be told their own path, to find their modules
    fixed_rpaths: list[str]  # libraries of the bundle that would search a site's directories first
    env: dict[str, str]  # only for processes that run on this software


def encode_software(software: Software) -> bytes:
    """Uses the standard library's JSON, which can keep file names that are not UTF-8."""
    return json.dumps(msgspec.structs.asdict(software), sort_keys=True).encode()


def decode_software(data: bytes) -> Software | FirstSoftware:
    record = json.loads(data)
    if record["version"] == 1:
        return msgspec.convert(record, FirstSoftware)
    check_version("the job's software", record["version"], SOFTWARE_VERSION)
    return Software(**record)
