from tests.support.command import towline

__all__ = ["towline"]
