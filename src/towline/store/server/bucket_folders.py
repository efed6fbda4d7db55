"""Chooses the folder in a bucket for a server whose `path` is new, and so has no note of one.

A folder is named after the server that began it, which may have another name by now. So each server signs its folder.
"""

import secrets

from towline.protocol.deployment import Deployment, StoreConfig
from towline.protocol.identity import Identity


def choose_folder(deployment: Deployment, config: StoreConfig, name: str) -> str:
    """The one that was last used at its address, or else the one of its name. Never another server's of its site."""
    from towline.store.server.s3 import S3Blobs  # boto3 is slow to import

    assert config.s3_url
    others = _others_in_bucket(deployment, config, name)
    try:
        signed = S3Blobs(config.s3_url, config.s3_endpoint, name).signatures_at_site()
    except OSError:
        if others:
            raise
        return name  # it must start all the same, since it may have to mirror the coordinator's records
    signed = [pair for pair in signed if pair[1].name.rpartition("-")[0] == name.rpartition("-")[0]]  # not site `a-2`
    taken = {folder for folder, each in signed if each.name in others or each.address in others.values()}
    if own := sorted({folder for folder, each in signed if each.address == config.address} - taken):
        return name if name in own else own[0]
    return f"{name}-{secrets.token_hex(4)}" if name in taken else name


def _others_in_bucket(deployment: Deployment, config: StoreConfig, name: str) -> dict[str, str]:
    """The addresses, by name, of the site's other servers that have the same `s3_url`."""
    url = (config.s3_url or "").rstrip("/")
    for site, settings in deployment.sites.items():
        servers = {str(Identity("store", str(index), site)): each for index, each in enumerate(settings.stores)}
        if servers.pop(name, None):
            return {other: each.address for other, each in servers.items() if (each.s3_url or "").rstrip("/") == url}
    return {}
