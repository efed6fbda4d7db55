"""Structured logs: one JSON object a line. Pass facts as `extra={"job": ..., "epoch": ...}`."""

import json
import logging
import os

_BUILT_IN = {*logging.makeLogRecord({}).__dict__, "message", "asctime"}


class _JsonLines(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        line = {"at": round(record.created, 3), "level": record.levelname.lower(), "from": record.name}
        line["text"] = record.getMessage()
        line.update((key, value) for key, value in record.__dict__.items() if key not in _BUILT_IN)
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


def log_to_stderr() -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines())
    logging.basicConfig(handlers=[handler], level=logging.WARNING)
    logging.getLogger("towline").setLevel(os.environ.get("TOWLINE_LOG", "info").upper())
