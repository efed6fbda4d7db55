"""What the submitter's profile would make of the variables that a job passes to a login script."""

import os
import re
from collections import defaultdict
from collections.abc import Mapping

from towline.protocol.base import Refusal
from towline.protocol.login_profile import BACK, FRONT, WHOLE, Outcome, Profile, Trials, Variables, is_set_by_tools

_REMEDY = "Drop the -l from its first line, so that it keeps the job's variables"
_COMMAND = r"(?m)^[^#\n]*?(?<![\w/.-])"
_SETS_SOFTWARE_UP = re.compile(rf"{_COMMAND}(module|ml|conda|mamba|spack|source|\.) +\S")
UNLOADS_MODULES = re.compile(
    rf"{_COMMAND}((module|ml)( +-\S+)* +(purge|reset|restore|unload|rm|del|swap|sw|switch)\b|ml( +\S+)*? +-\w\w)"
)


def after_profile(
    profile: Profile | None, login: Variables | None, passed: Mapping[str, str | None], script: str
) -> dict[str, str | None]:
    """What the profile changes in the first job's variables, or in `login`, with `passed` over them. Raises Refusal."""
    if profile is None:
        raise Refusal(
            "the new script is a login shell's, and your profile either failed at the first submission or was not run,"
            f" since no such script was among the job's files. {_REMEDY}"
        )
    first, usual = (profile.start, profile.after_start) if login is None else (login, profile.after_login)
    before: Outcome = {**first, **{os.fsencode(n): v if v is None else os.fsencode(v) for n, v in passed.items()}}
    kept, results = Outcome(), defaultdict[bytes, set[bytes | None]](set)
    changed = {name: value for name, value in before.items() if value != first.get(name)}
    _refuse_untried_by_programs(profile, changed)
    _refuse_untried_together(profile, changed)
    has_last_word = _has_last_word(script, profile, has_unloaded=not _modules(first) <= _modules(before))
    for name, value in changed.items():
        trials = profile.trials.get(name)
        outcome = _outcome(trials, name, profile.start.get(name), value) if trials else {}
        if trials and outcome is None and not (trials.is_left_to_tools and has_last_word):
            raise _unknown(name)
        for each, result in (outcome := {name: value} | (outcome or {})).items():
            results[each] |= {result} - {usual.get(each)}
        if outcome[name] == value and not (trials and _is_set_outright(trials, name)):
            kept[name] = value
    after: Outcome = {**dict.fromkeys(before), **usual, **kept}
    for name in results.keys() - kept.keys():
        if len(results[name]) > 1:
            raise _unknown(name)
        after[name] = next(iter(results[name]), usual.get(name))
    return {os.fsdecode(n): v if v is None else os.fsdecode(v) for n, v in after.items() if v != before.get(n)}


def _modules(variables: Mapping[bytes, bytes | None]) -> set[bytes]:
    return set(filter(None, (variables.get(b"LOADEDMODULES") or b"").split(b":")))


def _has_last_word(script: str, profile: Profile, *, has_unloaded: bool) -> bool:
    """Whether it sets its software up itself. Modules that the profile may load again, it must unload again."""
    if not (has_unloaded and profile.unloading_scripts):
        return bool(_SETS_SOFTWARE_UP.search(script))
    names = "|".join(map(re.escape, profile.unloading_scripts))
    return bool(UNLOADS_MODULES.search(script) or re.search(rf"{_COMMAND}(source|\.) +\S*({names})", script))


def _refuse_untried_by_programs(profile: Profile, changed: Outcome) -> None:
    others = (name for name in changed if not is_set_by_tools(os.fsdecode(name)))
    for name in sorted(others if profile.may_read_any else changed.keys() & profile.read_by_programs):
        trials, value = profile.trials.get(name, Trials()), changed[name]
        usual = (profile.start.get(name), profile.after_start.get(name))
        if value not in (*usual, *trials.exact) and not (value is None and trials.unset is not None):
            raise _unknown(name)


def _refuse_untried_together(profile: Profile, changed: Outcome) -> None:
    """Two conditions may guard one branch. Only variables with a single spelt-out value were tried together."""
    turned = {
        name: list(trials.exact) == [value]
        for name, value in changed.items()
        if (trials := profile.trials.get(name)) and trials.is_tested and value != profile.after_start.get(name)
        if trials.replaced is None or not (value and profile.start.get(name))
    }
    if len(turned) > 1 and not all(turned.values()):
        raise _unknown(b" and ".join(sorted(turned)))


def _unknown(name: bytes) -> Refusal:
    return Refusal(
        f"the new script is a login shell's, and what your profile would now make of {os.fsdecode(name)} cannot be told"
        f" away from your machine. {_REMEDY}, or pass --export=NONE"
    )


def _is_set_outright(trials: Trials, name: bytes) -> bool:
    return trials.extended is not None and b"\0" not in (trials.extended.get(name, WHOLE) or b"")


def _outcome(trials: Trials, name: bytes, first: bytes | None, value: bytes | None) -> Outcome | None:
    if trials.is_left_to_tools and _is_set_outright(trials, name):
        return trials.extended
    if value is None:
        return trials.unset
    if value in trials.exact:
        return trials.exact[value]
    outcome, fills = _if_replaced(trials, name, value) if first else trials.extended, {WHOLE: value}
    for old in (first, b":".join(dict.fromkeys(first.split(b":")))) if first else ():  # a job's PATH has no repeats
        if (at := (b":%b:" % value).find(b":%b:" % old)) >= 0:
            outcome, fills = trials.extended, {WHOLE: value, FRONT: value[:at], BACK: value[at + len(old) :]}
            break
    if outcome is None:
        return None
    for mark, text in fills.items():
        outcome = {each: result and result.replace(mark, text) for each, result in outcome.items()}
    return None if any(b"\0" in (result or b"") for result in outcome.values()) else outcome


def _if_replaced(trials: Trials, name: bytes, value: bytes) -> Outcome | None:
    """Entries that the profile adds only to a list that lacks them are not added to one that has them."""
    if not (trials.replaced and trials.extended and (entries := trials.replaced.get(name))):
        return trials.replaced
    needless = set(value.split(b":")) - set((trials.extended.get(name) or b"").split(b":"))
    kept = (each for each in entries.split(b":") if each not in needless)
    return trials.replaced | {name: b":".join(kept)}
