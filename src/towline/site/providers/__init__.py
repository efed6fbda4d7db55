"""Providers: how an agent requests, lists and cancels pilots. `base` has the interface."""

from typing import assert_never

from towline.host.home import Home
from towline.protocol.base import Refusal
from towline.protocol.providers import LabConfig, LocalConfig
from towline.site.providers.base import Provider, Site
from towline.site.providers.lab import LabProvider
from towline.site.providers.local import LocalProvider


def open_provider(home: Home, site_name: str) -> Provider:
    site = Site(home, site_name)
    match config := site.config.provider:
        case None:
            raise Refusal(f"the site {site_name} has no provider, so it can have no agent or pilot")
        case LocalConfig():
            return LocalProvider(site)
        case LabConfig():
            return LabProvider(site, config)
        case _:
            assert_never(config)
