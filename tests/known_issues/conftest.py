from tests.support.command import towline  # noqa: F401
from tests.support.lab import start_lab  # noqa: F401
