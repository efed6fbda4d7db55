"""Settings of the providers, through which an agent requests and releases pilots."""

import msgspec


class ProviderSettings(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, tag_field="kind"):
    pass


class LocalConfig(ProviderSettings, tag="local"):
    """Pilots are processes on the agent's own host."""


ProviderConfig = LocalConfig
