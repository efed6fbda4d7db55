"""A batch queue for the `command` provider. Its pilots are this process's children, so they outlive `towline down`."""

import contextlib
import os
import signal
import subprocess
import threading


class BatchQueue:
    """A pilot is a file in its site's folder, and runs for as long as that file exists."""

    def __init__(self, folder):
        self._folder, self._pilots = folder, {}
        self._closing, self._thread = threading.Event(), threading.Thread(target=self._serve)

    def provider(self, site):
        (folder := self._folder / site).mkdir(parents=True)
        return {
            "kind": "command",
            "poll_s": 1,
            "listen": "127.0.0.1",
            "submit": f'cd {folder} && echo "$TOWLINE_SCRIPT $TOWLINE_OUTPUT" > .new$$ && mv .new$$ $TOWLINE_NAME',
            "list": f"for name in $(ls {folder}); do echo $name running 1; done",
            "cancel": f"rm -f {folder}/$TOWLINE_NAME",
        }

    def running(self):
        return list(self._folder.glob("*/towline-*"))

    def kill(self, pilots):
        for pilot in pilots:
            pilot.unlink(missing_ok=True)
        while any(pilot in self._pilots for pilot in pilots):
            self._closing.wait(0.05)

    def _serve(self):
        env = {**os.environ, "HOME": str(self._folder)}  # a pilot that is killed in the user's profile may leave a lock
        while not self._closing.wait(0.1):
            for file in set(self.running()).difference(self._pilots):
                with contextlib.suppress(FileNotFoundError):
                    script, output = file.read_text().split()
                    with open(output, "ab") as log:
                        self._pilots[file] = subprocess.Popen(
                            [script, "0"],
                            env=env,
                            stdin=subprocess.DEVNULL,
                            stdout=log,
                            stderr=log,
                            start_new_session=True,
                        )
            for file, process in list(self._pilots.items()):
                if process.poll() is not None or not file.exists():
                    with contextlib.suppress(ProcessLookupError):
                        os.killpg(process.pid, signal.SIGKILL)
                    process.wait()
                    file.unlink(missing_ok=True)
                    del self._pilots[file]

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self.kill(self.running())
        self._closing.set()
        self._thread.join()
