"""Sets a deployment up: its description, the homes handed to sites and people, and the start of its daemons."""

from towline.deploy.daemons import services_here, start_services
from towline.deploy.description import FIRST_PORT, PROVIDER_TEMPLATES, SitePlan, initialise
from towline.deploy.holders import etcd_may_still_admit, export_person, export_site, holders_named, revoke

__all__ = [
    "FIRST_PORT",
    "PROVIDER_TEMPLATES",
    "SitePlan",
    "etcd_may_still_admit",
    "export_person",
    "export_site",
    "holders_named",
    "initialise",
    "revoke",
    "services_here",
    "start_services",
]
