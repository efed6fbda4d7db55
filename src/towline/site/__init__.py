"""A site's long-lived daemons: the agent, its providers and the gateways."""
