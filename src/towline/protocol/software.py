"""The submitter's software in a job's bundle, which the job's processes run on in the place of a site's.

    bin/NAME     programs that are found on PATH        lib/NAME      their libraries
    glibc/N/     a loader with its C library            locale/NAME   the submitter's locales
    root/PATH    what the submitter had at /PATH        software.json a `Software`

A bundle without `software.json` has only the job's programs and their libraries.
"""

from towline.protocol.base import Record

SOFTWARE_VERSION = 1
SOFTWARE_FILE = "software.json"

# As every process of a job sees them, on every node.
BUNDLE_PATH = "/dev/fd/1023/root-bundle"
JOB_PATH = "/dev/fd/800"
WORK_PATH = f"{JOB_PATH}/work"


class Loader(Record):
    path: str  # in the bundle, beside its C library
    takes_argv0: bool  # from glibc 2.33


class Software(Record):
    version: int
    loaders: dict[str, Loader]  # by the path under which programs ask for it
    aliases: dict[str, str]  # a path that a process may run, and the file of the bundle that runs in its place
    pythons: list[str]  # files of the bundle that must be told their own path, to find their modules
    fixed_rpaths: list[str]  # libraries of the bundle that would search a site's directories first
    env: dict[str, str]  # only for processes that run on this software
