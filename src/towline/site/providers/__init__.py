"""Providers: how an agent requests, lists and cancels pilots. `base` has the interface."""

from typing import assert_never

from towline.host.home import Home
from towline.protocol.base import Refusal
from towline.protocol.providers import CommandConfig, Ec2Config, LabConfig, LocalConfig, PbsConfig, SlurmConfig
from towline.site.providers.base import Provider, Site
from towline.site.providers.command import CommandProvider
from towline.site.providers.lab import LabProvider
from towline.site.providers.local import LocalProvider
from towline.site.providers.pbs import PbsProvider
from towline.site.providers.slurm import SlurmProvider


def open_provider(home: Home, site_name: str) -> Provider:
    site = Site(home, site_name)
    match config := site.config.provider:
        case None:
            raise Refusal(f"the site {site_name} has no provider, so it can have no agent or pilot")
        case LocalConfig():
            return LocalProvider(site)
        case LabConfig():
            return LabProvider(site, config)
        case SlurmConfig():
            return SlurmProvider(site, config)
        case PbsConfig():
            return PbsProvider(site, config)
        case CommandConfig():
            return CommandProvider(site, config)
        case Ec2Config():
            from towline.site.providers.ec2 import Ec2Provider  # boto3 is slow to import

            return Ec2Provider(site, config)
        case _:
            assert_never(config)
