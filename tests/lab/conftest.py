from tests.support.lab import start_lab  # noqa: F401
