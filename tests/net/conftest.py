from tests.support.sites import sites  # noqa: F401
