"""A real agent whose local pilots are those of node.py."""

import runpy

from towline.site.providers.base import Site

if __name__ == "__main__":
    real = Site.proxy_arguments
    Site.proxy_arguments = lambda site, pilot: ["-m", "tests.stub_ranks.node", *real(site, pilot)[2:]]
    runpy.run_module("towline.site.agent", run_name="__main__")
