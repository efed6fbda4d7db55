"""Judges the errors that users got. One that states a fact must be true, even if a later try works.

One that only says "not now" needs no fault, since no promise gives a time, and a loaded machine can cause it.
"""

from tests.promises.blows import first_fault_s

_NOT_NOW = ("", "unreachable", "not_leader", "busy", "storage", "full", "key_in_doubt", "fenced", "changed", "gone")
_WORDS_OF_NOT_NOW = ("try again", "does not answer", "no site's store took", "before its newest work could be saved")
_NEVER_TRUE = ("never_fits", "key_in_use", "ambiguous", "newer")
_ENDED = ("completed", "failed", "cancelled")


def false_errors(record):
    errors = [each for each in record.all("error") if not (each.documented and _may_be_true(record, each))]
    return sorted({f"the client's {each.what} raised {each.text}" for each in errors})


def _may_be_true(record, error):
    def earlier(event, job=None):
        return [each for each in record.all(event, job) if getattr(each, "began_s", each.at_s) < error.at_s]

    known = [each.status for each in earlier("status", error.job) if error.job and each.at_s < error.asked_s]
    status = known[-1] if known else {"state": "unknown"}
    match error.code:
        case "unknown_job":
            return bool(earlier("removing", error.job))
        case "withdrawn":
            return bool(earlier("error", error.job))
        case "no_such_file" | "moved":
            return status["state"] != "completed"
        case "not_ended":
            return status["state"] not in _ENDED
        case "no_checkpoint":
            return not status.get("checkpoint")
        case "lost":  # a running job's checkpoint, or an upload, may be collected under a slow user
            return status["state"] not in _ENDED or bool(earlier("destroyed") or earlier("rotted"))
    if error.code in _NOT_NOW or any(words in error.text for words in _WORDS_OF_NOT_NOW):
        return True
    return error.code not in _NEVER_TRUE and first_fault_s(record) < error.at_s
