"""How a check says that a promise is broken."""


class Breach(AssertionError):
    pass


def require(holds: object, promise: str) -> None:
    if not holds:
        raise Breach(promise)
