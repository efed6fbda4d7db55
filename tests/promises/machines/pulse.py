"""Each machine tells all others that it lives, so outages are recorded as they were felt, whoever caused them."""

import contextlib
import json
import socket
import threading
import time

from tests.promises.record import now_s

EVERY_S = 0.05
SILENCE_S = 0.7
_CLOCK_EVERY_S = 3.0


class Pulse:
    """`facts` go out with each beat, and `heard` has each other machine's newest."""

    def __init__(self, layout, name, recorder):
        self.facts, self.heard = {"name": name, "since_s": now_s()}, {}
        self._layout, self._name, self._recorder = layout, name, recorder
        self._peers = [socket.gethostbyname(each) for each in (layout.users, *layout.machines) if each != name]
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((name, layout.witness_port))
        for work in (self._beat, self._listen):
            threading.Thread(target=work, daemon=True).start()

    def _send(self, facts, address):
        with contextlib.suppress(OSError):
            self._socket.sendto(json.dumps(facts).encode(), (address, self._layout.witness_port))

    def _beat(self):
        while True:
            for peer in self._peers:
                self._send(self.facts | {"sent_s": now_s(), "unix_s": time.time()}, peer)
            time.sleep(EVERY_S if self._name in self._layout.hosts else 4 * EVERY_S)

    def _listen(self):
        trips, noted_s = [], 0.0
        while True:
            data, (address, _) = self._socket.recvfrom(4096)
            beat = json.loads(data) | {"heard_s": now_s()}
            if "reference_s" in beat:
                # The quickest round trip bounds the error best.
                trips.append((beat["heard_s"] - beat["sent_s"], beat["reference_s"] - beat["sent_s"]))
                if now_s() > noted_s + _CLOCK_EVERY_S:
                    (trip_s, ahead_s), trips, noted_s = min(trips), [], now_s()
                    self._recorder.add("clock", offset_s=ahead_s - trip_s / 2, error_s=trip_s / 2)
                continue
            if self._name == self._layout.users:
                self._send({"sent_s": beat["sent_s"], "reference_s": beat["heard_s"]}, address)
            last = self.heard.get(beat["name"], beat)
            restarted = beat["since_s"] != last["since_s"]
            if restarted or beat["heard_s"] > last["heard_s"] + SILENCE_S:
                facts = {"machine": self._name, "peer": beat["name"], "restarted": restarted}
                self._recorder.add("silence", began_s=last["heard_s"], **facts)
            self.heard[beat["name"]] = beat

    def is_heard(self, name):
        return name in self.heard and now_s() < self.heard[name]["heard_s"] + SILENCE_S
