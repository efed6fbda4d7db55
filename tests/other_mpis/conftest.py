from tests.end_to_end.conftest import lab, submit
from tests.support.command import towline

__all__ = ["lab", "submit", "towline"]
