from tests.support.command import towline  # noqa: F401
