from tests.support.scheduling import check_every_simulation  # noqa: F401
