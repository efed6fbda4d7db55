"""People whose credentials are revoked in the middle of the faults, and who keep asking."""

import contextlib
import itertools
import os
import subprocess
import sys

from tests.promises.record import now_s
from towline.client import Client, Refusal


class Dismissals:
    def __init__(self, home, recorder, pause):
        self._home, self._recorder, self._pause, self._dismissed = home, recorder, pause, []

    def _towline(self, *words):
        command, env = [sys.executable, "-m", "towline", *words], os.environ | {"TOWLINE_HOME": str(self._home)}
        return subprocess.run(command, env=env, capture_output=True, text=True, timeout=300)

    def _client(self, person):
        return Client(self._recorder.directory / "people" / person, patience_s=2.0)

    def _ask(self, person, client):
        asked_s = now_s()
        with contextlib.suppress(Refusal, ConnectionError):
            client.jobs()
            self._recorder.add("served", person=person, asked_s=asked_s)

    def run(self, going_on):
        for number in itertools.takewhile(lambda _: going_on(), itertools.count()):
            person = f"guest{number}"
            self._towline("add-user", person, self._recorder.directory / "people" / person).check_returncode()
            with self._client(person) as connected:
                self._ask(person, connected)
                done = self._towline("revoke", person)
                self._recorder.add("revoked", person=person, everywhere=done.returncode == 0, text=done.stderr)
                self._dismissed.append(person)
                self._ask(person, connected)
            self._pause(10.0)
            self.ask_again(self._dismissed[-2:])

    def ask_again(self, people=None):
        for person in people or self._dismissed:
            with self._client(person) as client:
                self._ask(person, client)
