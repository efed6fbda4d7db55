from tests.support.command import shared_home, towline  # noqa: F401
