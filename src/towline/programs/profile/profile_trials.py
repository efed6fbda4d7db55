"""Learns what the submitter's profile does to variables, by running it with marked values.

A variable is tried alone if the job's scripts assign it, or if the profile reads it, since a tool such as `module` may
change it. The profile's other variables are tried all together.
"""

import os
import re
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from towline.batch.login_profile import UNLOADS_MODULES
from towline.programs.profile.login import after_login, of_a_new_login
from towline.programs.profile.profile_programs import ANY_NAME, read_by_libraries, read_by_programs
from towline.programs.profile.profile_reads import reads_of_profile
from towline.protocol.base import Refusal
from towline.protocol.login_profile import (
    BACK,
    FRONT,
    SEARCH_PATH,
    STATE_OF_A_TOOL,
    WHOLE,
    Outcome,
    Profile,
    Trials,
    Variables,
    is_set_by_tools,
)
from towline.shell.shells import interpreter_of, is_login, shell_among

_FRONT, _BACK = "/towline-front:", ":/towline-back"
_PART_OF_A_MARK = re.compile(rb"towline.(front|back)", re.IGNORECASE)
_FIRST_LINE = re.compile(r"#! ?/[\w./+-]+ +-[\w-]+")  # it may be in a here-document
_ASSIGNMENT = re.compile(r"\b(\w+)\+?=|\b(?:unset|unsetenv|setenv|export|read|for)((?: +[\w-]+)+)")
_PLAIN_VALUE = re.compile(r"""\b(?:(\w+)=|setenv +(\w+) +)(['"]?)([\w./:@+-]+)\3(?![^\s,;])""")
_MOST_TRIED_ALONE, _AT_ONCE = 32, 4
_MOST_WORDS_LENGTH = 50_000  # the kernel allows 128 KiB for a variable

_Values = Mapping[str, str | None]


def login_shells_in(text: str) -> dict[str, str]:
    """The path of each, by its kind."""
    interpreters = filter(is_login, map(interpreter_of, _FIRST_LINE.findall(text)))
    return {shell_among(each): each[0] for each in interpreters}


def assigned_in(text: str) -> dict[str, list[str]]:
    """Each name, with those of its values that are spelt out."""
    names = (name for found in _ASSIGNMENT.findall(text) for name in " ".join(found).split() if name.isidentifier())
    values = {name: set[str]() for name in names}
    for name, in_csh, _, value in _PLAIN_VALUE.findall(text):
        values.get(name or in_csh, set()).add(value)
    return {name: sorted(each) for name, each in values.items()}


def learn_profile(
    shell: str,
    start: Mapping[str, str],
    login: Mapping[str, str],
    scripts: Collection[tuple[str, str]],
    sent: Callable[[Mapping[str, str]], Variables],
) -> Profile:
    """`scripts` are the job's, each with its name. `sent` picks the variables that may go with a job.

    Raises Refusal if the profile fails.
    """
    assigned = assigned_in("\n".join(code for _, code in scripts))
    with ThreadPoolExecutor(_AT_ONCE) as pool:
        fresh = pool.submit(of_a_new_login, shell)
        tracing = pool.submit(reads_of_profile, shell, start, assigned)
        watching = pool.submit(read_by_libraries, shell, start, assigned)
        usual, again, after_a_login = pool.map(after_login, [shell] * 3, (start, start, login))
        bench = _Bench(shell, start, usual, _differing(usual, again), sent)
        own = fresh.result().keys() | _differing(start, usual)
        alone = [*sorted(own.intersection(assigned)), *bench.read_among(sorted(set(assigned) - own))]
        reads = tracing.result()
        unseen = read_by_programs(shell, reads, usual, assigned) | watching.result()
        unseen |= assigned.keys() if ANY_NAME in unseen else set()
        unseen = {name for name in unseen if not is_set_by_tools(name)}
        reads.tested |= unseen.intersection(assigned)
        reads.compared |= unseen.intersection(assigned)
        others = {name for name in reads.used.difference(assigned) if not STATE_OF_A_TOOL.fullmatch(name)}
        others.update(filter(SEARCH_PATH.fullmatch, _differing(start, usual) - assigned.keys()))  # a tool adds to them
        others = set(map(os.fsdecode, sent(dict.fromkeys(others, "-"))))
        unknown = [*alone, *sorted(reads.tested.intersection(assigned).difference(alone))]
        alone += sorted(others, key=lambda name: (not SEARCH_PATH.fullmatch(name), name not in own, name))
        trials = bench.try_together(own.difference(assigned, others)) | dict.fromkeys([*unknown, *others], Trials())
        trials |= zip(alone, pool.map(bench.try_alone, alone[:_MOST_TRIED_ALONE]), strict=False)
        for name in (*unknown, *others):
            is_path = SEARCH_PATH.fullmatch(name)
            if (name in reads.compared and not is_path) or (
                name in reads.tested and bench.looks_for(reads.words, name, trials[name])
            ):  # so what a marked value gave says nothing of other values
                trials[name] = Trials(unset=trials[name].unset, is_tested=True)
            elif is_path:
                trials[name] = replace(trials[name], is_left_to_tools=name not in assigned)
            else:
                trials[name] = replace(trials[name], is_tested=name in reads.tested)
        twice = sent(after_login(shell, usual))  # a chain's third leg passes the profile its own results
        for key, own_value in sent({name: usual[name] for name in others & usual.keys()}).items():
            trials[os.fsdecode(key)] = replace(trials[os.fsdecode(key)], exact={own_value: {key: twice.get(key)}})
        spelt_out = [(name, value) for name in unknown for value in assigned[name]][:_MOST_TRIED_ALONE]
        outcomes = dict(zip(spelt_out, pool.map(bench.try_values, [dict([each]) for each in spelt_out]), strict=True))
        for (name, value), outcome in outcomes.items() if bench.are_independent(outcomes) else ():
            trials[name] = replace(trials[name], exact=trials[name].exact | {os.fsencode(value): outcome})
    names = sent(dict.fromkeys(trials, "-"))
    return Profile(
        start=sent(start),
        after_start=sent(usual),
        after_login=sent(after_a_login),
        trials={name: trials[os.fsdecode(name)] for name in names},
        read_by_programs=sorted(sent(dict.fromkeys(unseen - {ANY_NAME}, "-"))),
        may_read_any=ANY_NAME in unseen,
        unloading_scripts=sorted(name for name, code in scripts if name.isprintable() and UNLOADS_MODULES.search(code)),
    )


def _differing(one: Mapping[str, str], other: Mapping[str, str]) -> set[str]:
    return {name for name, _ in one.items() ^ other.items()}


def _marked(value: str | None = None) -> str:
    """With no value it has the default PATH, so that the profile still finds its commands."""
    return f"{_FRONT}{value or os.defpath}{_BACK}"


class _Bench:
    def __init__(
        self,
        shell: str,
        start: Mapping[str, str],
        usual: Mapping[str, str],
        unsteady: set[str],
        sent: Callable[[Mapping[str, str]], Variables],
    ) -> None:
        """`usual` is what the profile makes of `start`. The `unsteady` variables differ from one run to the next."""
        self._shell, self._start, self._usual, self._unsteady, self._sent = shell, start, usual, unsteady, sent

    def _run(self, changes: _Values) -> dict[str, str]:
        """Empty if the profile fails."""
        env = {name: value for name, value in {**self._start, **changes}.items() if value is not None}
        try:
            return dict(self._usual) if env == self._start else after_login(self._shell, env)
        except Refusal:
            return {}

    def read_among(self, names: list[str]) -> list[str]:
        """Those whose values matter to the profile, found by halving."""

        def matters(value: str | None) -> bool:
            expected = {**self._usual, **(changes := dict.fromkeys(names, value))}
            got = self._run(changes)
            return any(got.get(name) != expected.get(name) for name in {*got, *expected} - self._unsteady)

        if not (matters(_marked()) or matters(None)):
            return []
        half = len(names) // 2
        return self.read_among(names[:half]) + self.read_among(names[half:]) if half else names

    def try_values(self, values: Mapping[str, str]) -> Outcome:
        """Empty if the profile fails."""
        got = self._run(values)
        return self._outcome(None, got, _differing(got, self._usual) - self._unsteady | values.keys()) or {}

    def are_independent(self, outcomes: Mapping[tuple[str, str], Outcome]) -> bool:
        """Whether the last value of each name, all given at once, lead to the sum of their outcomes."""
        last = dict(outcomes.keys())
        summed = {item for each in last.items() for item in outcomes[each].items()}
        return all(outcomes.values()) and (len(last) < 2 or self.try_values(last).items() == summed)

    def try_together(self, names: Collection[str]) -> dict[str, Trials]:
        got = self._run(given := {name: _marked(self._start.get(name)) for name in names if name != "HOME"})
        outcomes = {name: self._outcome(value, got, {name}) for name, value in given.items()}
        return {name: Trials(extended=outcome, is_left_to_tools=True) for name, outcome in outcomes.items()}

    def try_alone(self, name: str) -> Trials:
        replaced = self._try(name, _marked())
        extended = self._try(name, _marked(self._start[name])) if self._start.get(name) else replaced
        return Trials(extended=extended, replaced=replaced, unset=self._try(name, None))

    def looks_for(self, words: set[str], name: str, trials: Trials) -> bool:
        """Whether other variables depend on that list having some of these words among its entries."""
        if trials.extended is None:
            return False
        entries = ":".join(sorted(word for word in words if "towline" not in word))[:_MOST_WORDS_LENGTH]
        outcome = self._try(name, _marked(f"{self._start.get(name) or os.defpath}:{entries}"))
        return outcome is None or outcome | (own := {os.fsencode(name): None}) != trials.extended | own

    def _try(self, name: str, value: str | None) -> Outcome | None:
        got = self._run({name: value})
        return self._outcome(value, got, _differing(got, self._usual) - self._unsteady | {name})

    def _outcome(self, given: str | None, got: Mapping[str, str], affected: set[str]) -> Outcome | None:
        """None if the profile fails, or decides or computes something from the value."""
        outcome: Outcome = {os.fsencode(each): None for each in affected - got.keys()}
        outcome |= self._sent({each: got[each] for each in affected & got.keys()})
        for key, value in outcome.items() if given else ():
            for text, mark in ((given or "", WHOLE), (_FRONT, FRONT), (_BACK, BACK)):
                outcome[key] = value = value and value.replace(os.fsencode(text), mark)
            each = os.fsdecode(key)
            is_explained = b"\0" in (value or b"") or got.get(each) == self._usual.get(each) or each in self._unsteady
            if _PART_OF_A_MARK.search(value or b"") or not is_explained:
                return None
        return outcome if got else None
