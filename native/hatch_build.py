"""Compiles the shim when a wheel is built, and names the package to install if it cannot."""

import shutil
import subprocess
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class BuildShim(BuildHookInterface):
    def initialize(self, version, build_data):
        if not (shutil.which("cc") and shutil.which("make")):
            raise SystemExit("Building Towline needs a C compiler and make: apt install build-essential")
        probe = subprocess.run(
            ["cc", "-E", "-x", "c", "-"], input=b"#include <rdma/providers/fi_prov.h>\n", capture_output=True
        )
        if probe.returncode:
            raise SystemExit(
                "Building Towline needs libfabric's headers: apt install libfabric-dev (libfabric-devel on RHEL)"
            )
        subprocess.run(["make", "-j4", "-C", Path(self.root, "native")], check=True)
        build_data["pure_python"] = False
        build_data["tag"] = "py3-none-linux_x86_64"
