"""Which of a batch script's code is sure to run in its job, and which is sure not to. Comments have been removed."""

import re

_NESTING = re.compile(
    r"(?m)(?:^|[;&|)]|\b(?:then|do)\b)[ \t]*+"
    r"(?:(?P<opens>(?:if|case|switch)\b|\{(?=\s))|(?:fi|esac|endif|endsw)\b|\}(?!\S))"
)
_AFTER_A_TEST = re.compile(r"(?:&&|\|\|)\s*+[^\n;]*")
_OF_EVERY_JOB = "JOB_ID JOBID NNODES JOB_NUM_NODES NODELIST JOB_NODELIST SUBMIT_DIR"
_SETTING = re.compile(r"""\b(\w++)=["']?(?:[0-9]|\$\{?(\w+))""")
_FALLBACK = re.compile(r"\$\{(\w++):?[-=](?=((?:[^{}]|\{[^{}]{0,200}\}){0,500})\})")
_TEST = r"""\[\[? +(?:-(?P<test>[nz]) +)?"?\$\{?(?P<name>\w++)(?::?-)?\}?"? +\]\]?"""
_BRANCH = r"(?:(?!\b(?:if|elif|else|fi)\b)[\s\S]){0,1000}"
_CHOICES = (
    re.compile(rf"\bif +{_TEST}[\s;]++then\b(?P<yes>{_BRANCH})(?:else\b(?P<no>{_BRANCH}))?fi\b"),
    re.compile(rf"(?m)^[ \t]*+{_TEST} *+(?:&&(?P<yes>[^\n;&|]*+))?(?:\|\|(?P<no>[^\n;&|]*+))?"),
)


def unconditional(code: str) -> str:
    """Without its branches and functions."""
    kept, depth, start = [], 0, 0
    for found in _NESTING.finditer(code):
        if not depth:
            kept.append(code[start : found.start()])
        depth, start = depth + 1 if found["opens"] else max(0, depth - 1), found.end()
    return _AFTER_A_TEST.sub("", "\n".join([*kept, "" if depth else code[start:]]))


def without_unused_fallbacks(code: str, *, has_tasks: bool) -> str:
    """Without what it does only if a variable is unset which the job is sure to have."""
    known = {f"SLURM_{name}" for name in (_OF_EVERY_JOB + " NTASKS NPROCS" * has_tasks).split()}
    first_use = {word[0]: word.start() for word in reversed(list(re.finditer(r"\w+", code)))}
    for name, source in _SETTING.findall(unconditional(code)):
        first = _SETTING.match(code, first_use.get(name, 0))
        if first and first.groups("") == (name, source) and (not source or source in known):
            known.add(name)
    unused = [found.span(2) for found in _FALLBACK.finditer(code) if found[1] in known]
    for found in (found for choice in _CHOICES for found in choice.finditer(code) if found["name"] in known):
        if found[branch := "yes" if found["test"] == "z" else "no"]:
            unused.append(found.span(branch))
    kept, start = [], 0
    for begin, end in sorted(unused):
        kept.append(code[start:begin])
        start = max(start, end)
    return "".join([*kept, code[start:]])
