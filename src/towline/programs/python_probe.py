"""Run by the submitter's Python, of whatever version: prints where it is installed and what it imports from."""

import json
import os
import site
import sys

if __name__ == "__main__":
    started_with = {}
    for kind in ("cmdline", "environ"):
        with open("/proc/self/" + kind, "rb") as file:
            started_with[kind] = file.read().decode("latin-1").split("\0")[:-1]
    editable = [module for name, module in list(sys.modules.items()) if name.startswith("__editable__")]
    found = {
        "executable": sys.executable,
        "prefix": sys.prefix,
        "base_prefix": sys.base_prefix,
        "base_executable": getattr(sys, "_base_executable", sys.executable),
        "stdlib": os.path.dirname(os.__file__),
        "package_dirs": [*site.getsitepackages(), *[site.getusersitepackages()] * bool(site.ENABLE_USER_SITE)],
        "path": sys.path[not getattr(sys.flags, "safe_path", False) :],
        "editable": [path for module in editable for path in getattr(module, "MAPPING", {}).values()],
        "words": started_with["cmdline"],
        "variables": started_with["environ"],
    }
    print("\n" + json.dumps(found))
