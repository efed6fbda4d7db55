"""A boto3 client that outlives its keys. boto3 reads an account's files once, but temporary keys are renewed there."""

import os
import threading
from collections.abc import Callable
from typing import Any

import boto3

_FILES = {"AWS_SHARED_CREDENTIALS_FILE": "~/.aws/credentials", "AWS_CONFIG_FILE": "~/.aws/config"}


class RenewedClient:
    def __init__(self, make: Callable[[boto3.Session], Any]) -> None:
        self._make, self._lock = make, threading.Lock()
        self._versions = _versions()
        self._client = make(boto3.Session())

    def current(self) -> Any:
        """Raises boto3's error while a file is half written, and tries again at the next call."""
        with self._lock:
            if (versions := _versions()) != self._versions:
                self._client, self._versions = self._make(boto3.Session()), versions
            return self._client


def _versions() -> list[tuple[int, int, int] | None]:
    return [_version_of(os.path.expanduser(os.environ.get(name, default))) for name, default in _FILES.items()]


def _version_of(path: str) -> tuple[int, int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_ctime_ns
