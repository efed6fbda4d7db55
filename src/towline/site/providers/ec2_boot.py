"""The user data of EC2 workers. All instances of one call share it, so it names no pilot: the handover does."""

import base64
import io
import shlex
import tarfile

import msgspec
from msgspec.structs import replace

from towline.protocol.providers import Ec2Config, SlurmConfig
from towline.site.providers import handover, shell
from towline.site.providers.base import QueueRefusal, Site

MAX_USER_DATA_BYTES = 16 << 10


def boot_script(site: Site, config: Ec2Config, token: str, wall_s: float | None) -> str:
    user = shlex.quote(config.user)
    watcher = [config.python or "python3", "-m", "towline.site.providers.spot", "--metadata", config.metadata_url]
    watcher += ["--site", site.name, "--token", token, "--port", str(config.handover_port)]
    listen = f' --listen "{config.listen}"' if config.listen else ""
    watcher += ["--wall-s", str(wall_s)] if wall_s else []
    proxy = shell.proxy_line(site, config, handover.PILOT_TO_COME, "0", home=".")
    script = f"""#!/bin/bash
halt_worker() {{ {config.halt}; }}
trap halt_worker EXIT
(sleep {site.home.deployment.timing.orphan_s}; halt_worker) & watchdog=$!
{shell.setup_lines(config)}
set -e
cd "$(mktemp -d)"
base64 -d <<'END' | tar -xz
{_packed_home(site)}END
chown -R {user} .
kill "$watchdog"
[ "$(id -un)" = {user} ] || become=(setpriv --reuid {user} --regid "$(id -g {user})" --init-groups)
HOME=$PWD "${{become[@]}}" {shlex.join(watcher)}{listen} -- {proxy}
"""
    if len(script.encode()) > MAX_USER_DATA_BYTES:
        raise QueueRefusal("the set-up lines and deployment.toml exceed EC2's 16 KB of user data")
    return script


def _packed_home(here: Site) -> str:
    """The authority's certificate, and the deployment without other sites' providers, which may hold secrets."""
    home, packed = here.home, io.BytesIO()
    sites = {  # a site whose daemons run in batch jobs must have a provider, so it gets a blank one
        name: replace(site, provider=SlurmConfig() if site.daemons == "batch" else None)
        for name, site in home.deployment.sites.items()
    }
    deployment = replace(home.deployment, sites=sites | {here.name: here.config})
    files = {home.file: msgspec.toml.encode(deployment), home.authority: home.authority.read_bytes()}
    with tarfile.open(fileobj=packed, mode="w:gz") as archive:
        for file, data in files.items():
            entry = tarfile.TarInfo(str(file.relative_to(home.path)))
            entry.size, entry.mode = len(data), 0o600
            archive.addfile(entry, io.BytesIO(data))
    # The time in gzip's header is zeroed: EC2 takes a repeated token only with the very same request.
    return base64.encodebytes(packed.getvalue()[:4] + bytes(4) + packed.getvalue()[8:]).decode()
