"""Tells a shell's trace of a command, such as `grep 'NORMAL END' log`, from what a command prints.

A trace can show the success text only where a script hands that text to a command, and it shows that command first.
So the job's own scripts say how such a line begins. Their code includes the strings that they hand to a shell.
"""

import contextlib
import os
import re
import shlex
from collections.abc import Collection, Iterator, Mapping

from towline.shell.shells import is_shell_script, shell_among, split_here_documents

_QUOTED = r"""'[^']*'|"(?:\\.|[^"\\])*+"|\\."""
_COMMAND = re.compile(rf"#[^\n]*|((?:{_QUOTED}|(?<=\S)#|[^#;|&\n`])++)", re.S)  # a comment gives an empty one
_SUBSTITUTION = re.compile(r"(?=(?:\$\(|`)([^`\n]{1,1000}))")
_OPENING = re.compile(r"(?:\s+|[({!]|(?:then|else|elif|do|until|time|function \w+)\s|[^\s=(]*\s?\(\)|[^\s(]+\))*+")
_ASSIGNMENT = re.compile(rf"(\w+) ?= ?((?:{_QUOTED}|\S)*+)\s*", re.S)
_NAMED = re.compile(r"\b(\w+) ?=|\b(?:for|foreach|setenv) (\w+)")
_CONDITION = re.compile(r"(if|while)\b")
_USUAL_PROMPT = r"\++(\S+:\d+>)? "  # zsh adds the script and the line
_SEARCHES = r"[efz]?grep\s"
_SETS_PROMPT = re.compile(rf"(?:\bPS4([+:]?)=|\bsetenv PS4 +)((?:{_QUOTED}|[^\s;&|)])*+)", re.S)
_WORD = re.compile(r"[\w./+-]+")
_PASSES_ON = re.compile(r"\b(cat|tee|sed|tr|envsubst)\b(?!.*\.(awk|sed|py|pl|R|ncl)\b)")  # unless it writes a program
_RUNS_STRINGS = re.compile(r"\b(trap|eval|alias)\s|(sh|SHELL\}?|\bflock)\s(.*\s)?(-[a-zA-Z]*c[a-zA-Z]*\s|<<<)")
_RUNS_FILE = re.compile(r"(?<![\w.])(?:(?:ba|da|k|z|t?c)?sh|source|\.)(?: +-\w+)* +([^\s;&|-]\S*)")
_RUNS_INPUT = re.compile(r"\| *(\S*/)?(ba|da|k|z|t?c)?sh\b")
_PRINTS = re.compile(r"\b(echo|printf)\s")
_COMPARES = re.compile(r"((if|while) +(! +)?)?(test|\[\[?|[ef]?grep)\s")
_IS_NO_MESSAGE = re.compile(
    r"((if|while) +(! +)?)?(\w+=\S* +)*((\S*/)?([efz]?grep|awk|sed|echo|printf)\s|(test|\[\[?|\()\s?.*\s[!=]?[=~]\s)"
)
_TO_FILE = re.compile(r">(?!&| */dev/)")
_MAY_TRACE = re.compile(r"(?<![\w-])-[a-zA-Z]*x|:--[a-zA-Z]*x|xtrace")
_MOST_NESTED = 4
# With any of these a trace has no prompt.
_WITHOUT_PROMPT = re.compile(
    r"(?<![\w.])((set|(ba|da|k|z|t?c)?sh)( +-\w+| +-\w*o +\w+)* +(-\w*[vV]\w*|verbose|echo)"
    r"|t?csh( +-\w+)* +-\w*[xX]\w*)\b"
)


def trace_pattern(text: str, scripts: Collection[str], env: Mapping[str, str]) -> str:
    """A regular expression for what stands before the text on a line of a trace. Empty if no trace can hold it."""
    parts = [part for script in scripts for part in _parts(script)]
    code = [part for part, is_shells in parts if is_shells]
    commands = _with_nested([command for each in code for command in _commands(each)])
    names = {name for name, value in env.items() if text in value}
    starts = _any_start(text, commands, names)
    values = {"$PS4" * bool(adds) + value for each in scripts for adds, value in _SETS_PROMPT.findall(each)}
    prompts = [_USUAL_PROMPT, *map(_prompt, sorted(values | ({env["PS4"]} if "PS4" in env else set())))]
    # What a script writes may be code or a message. A message begins with its first word, and a trace with a prompt.
    may_trace = any(_MAY_TRACE.search(each) or _WITHOUT_PROMPT.search(each) for each in (*scripts, *env.values()))
    written = [command for each in scripts if may_trace for part in _written(each) for command in _commands(part)]
    visible = [each for each in prompts if not re.fullmatch(each, "")]
    patterns = _after(visible, _any_start(text, commands + _with_nested(written), names)) if written else []
    patterns += _after([_USUAL_PROMPT], _SEARCHES) * may_trace  # in a script that the job has made and removed
    if not any(map(_WITHOUT_PROMPT.search, scripts)):
        return "|".join(patterns + _after(prompts, starts))
    verbatim, starts = [], _starts_by_variables(text, commands, names) or starts
    for part, is_shells in parts:
        sources = (line.partition(text)[0].lstrip() for line in part.split("\n") if text in line)
        sign_of_code = "['\"#]" if is_shells else "['\"#/]"
        verbatim += [rf"^\s*{re.escape(source)}$" for source in sources if re.search(sign_of_code, source)]
    bodies = (body for each in scripts for _, body in split_here_documents(each)[1])
    verbatim += [rf"^\s*{re.escape(source)}$" for body in bodies for source in _code_before(text, body)]
    return "|".join([rf"(?<![A-Za-z_])({starts})"] * bool(starts) + verbatim + patterns)


def _code_before(text: str, body: str) -> Iterator[str]:
    """What precedes the text on those lines of a here-document that are plainly code, whatever becomes of it."""
    for line in (line for line in body.split("\n") if text in line):
        for command in (_OPENING.sub("", each, count=1) for each in _commands(line) if text in each):
            is_used = (assignment := _ASSIGNMENT.match(command)) and re.search(rf"\$\{{?{assignment[1]}\b", body)
            if (is_used or _IS_NO_MESSAGE.match(command)) and (source := line.partition(text)[0].lstrip()):
                yield source


def _any_start(text: str, commands: list[str], names: set[str]) -> str:
    carriers = _carriers(text, commands, names := set(names))
    is_passed = bool(names) or not all(_only_prints(each) or _only_compares(each) for each in carriers)
    return "|".join(sorted({start for each in carriers for start in _starts(each, text, is_passed)}))


def _starts_by_variables(text: str, commands: list[str], names: set[str]) -> str:
    """A narrower `_any_start`, if the text is only in these variables and no command passes it on as an argument."""
    if not names or any(text in each or "xargs" in each for each in commands):
        return ""
    any_name = "|".join(map(re.escape, sorted(names)))
    use = re.compile(rf"\$(({any_name})\b|\{{({any_name})\}})")
    users = [use.sub(lambda _: text, each) for each in commands if re.search(rf"\b({any_name})\b", each)]
    if any(re.search(rf"\b({any_name})\b", each) or not (_only_prints(each) or _only_compares(each)) for each in users):
        return ""
    starts = {start for each in users for start in _starts(each, text, is_passed=False)}
    others = [each for each in commands if not use.search(each)]
    return "|".join(filter(None, [*sorted(starts), _any_start(text, others, names)]))


def _after(prompts: list[str], starts: str) -> list[str]:
    return [rf"^({'|'.join(prompts)})(\w+=\S* )*({starts})"] * bool(starts)


def _with_nested(commands: list[str]) -> list[str]:
    """Adds those in the strings of `trap`, `eval` and `sh -c`, and in the variables that stand for such code."""
    found = commands
    for _ in range(_MOST_NESTED):
        running = [each for each in found if _RUNS_STRINGS.search(_unquoted_part(each))]
        strings = [string for each in running for string in _strings(each)]
        strings += [each.partition("eval ")[2] for each in running if re.search(r"\beval +[^\s'\"]", each)]
        found = [command for string in strings for command in _commands(string)]
        names = {name[1] for each in found if (name := re.match(r"\s*\$\{?(\w+)", each))}
        setting = [each for each in commands if any("".join(name) in names for name in _NAMED.findall(each))]
        found = [each for each in found if not (setting and re.fullmatch(r"\s*\$\{?\w+\}?\s*", each))]
        found += [command for each in setting for string in _strings(each) for command in _commands(string)]
        if not found:
            break
        commands = commands + found
    return commands


def _unquoted_part(command: str) -> str:
    return re.sub(_QUOTED, "", command, flags=re.S)


def _strings(command: str) -> list[str]:
    """Those of its words and assigned values that may be code."""
    with contextlib.suppress(ValueError):  # a quote is not closed
        words = [word for word in shlex.split(command) if re.search(r"[\s$]", word)]
        return words + [word.partition("=")[2] for word in words if re.match(r"\w+=", word)]
    return []


def _written(script: str) -> Iterator[str]:
    """Its here-documents, and what it prints to a file or to a shell."""
    code, documents = split_here_documents(script)
    yield from (body for _, body in documents)
    feeds_shell = _RUNS_INPUT.search(code)
    for command in _commands(code):
        if _PRINTS.search(bare := _unquoted_part(command)) and (feeds_shell or _TO_FILE.search(bare)):
            yield from (string.replace("\\n", "\n") for string in _strings(command))


def _parts(script: str) -> Iterator[tuple[str, bool]]:
    """Its code, and its here-documents, each with whether it is a shell's code. One that may be printed is left out."""
    pending = [script]
    while pending:
        code, documents = split_here_documents(pending.pop())
        yield code, True
        run = {os.path.basename(name) for each in _RUNS_FILE.findall(code) for name in _WORD.findall(each)[-1:]}
        for line, body in documents:
            words = _WORD.findall(line)
            is_run = not run.isdisjoint(map(os.path.basename, words))
            if is_run or shell_among(words) or any(is_shell_script(word, body) for word in words):
                pending.append(body)
            elif not _PASSES_ON.search(line):
                yield body, False


def _prompt(value: str) -> str:
    """A pattern for what that value of PS4 gives. Only a plain first character and the last signs are certain."""
    value = re.sub("['\"]", "", value)
    first = "" if re.match(r"[$`\\%!]|.*(\n|\\n)", value) else value[:1]
    return value and rf"(?={re.escape(first)}).*{re.escape(value.removeprefix(value.rstrip(' :+>|=')))}"


def _commands(code: str) -> Iterator[str]:
    for part in (code, *_SUBSTITUTION.findall(code)):
        yield from filter(None, _COMMAND.findall(part))


def _carriers(text: str, commands: list[str], names: set[str]) -> list[str]:
    """The commands that hold the text, or use a variable or an argument that may. `names` are known to hold it."""
    found, carriers = [each for each in commands if text in each], None
    while (found or names) and found != carriers:
        carriers = found
        names |= {first or second for each in carriers for first, second in _NAMED.findall(each)}
        is_passed = names or not all(map(_only_prints, carriers))
        arguments = "[1-9@*]" if is_passed or any("xargs" in each for each in commands) else "(?!)"
        uses = re.compile(rf"\$\{{?({arguments}" + "".join(rf"|{re.escape(name)}\b" for name in names) + ")")
        found = [each for each in commands if text in each or uses.search(each)]
    return found


def _only_prints(command: str) -> bool:
    return bool(_PRINTS.match(_OPENING.sub("", command, count=1))) and not _TO_FILE.search(_unquoted_part(command))


def _only_compares(command: str) -> bool:
    return bool(_COMPARES.match(_OPENING.sub("", command, count=1)))


def _starts(command: str, text: str, is_passed: bool) -> Iterator[str]:
    """Patterns for how a trace shows the command. If the text `is_passed`, a variable or an argument may hold it."""
    command = _OPENING.sub("", command, count=1)
    if condition := _CONDITION.match(command):
        yield rf"{condition[1]} \("  # of csh
        yield from _starts(command[condition.end() :], text, is_passed)
    elif assignment := _ASSIGNMENT.match(command):
        value = assignment[2].partition(text)[0].lstrip("'\"")
        yield rf"""{assignment[1]}=(\$?['"][^'"]*|{re.escape(value)}|)$"""
        yield from _starts(command[assignment.end() :], text, is_passed)
    elif command:
        name = command.split()[0]
        if name in ("export", "readonly"):  # bash traces the assignment too
            yield from _starts(command.removeprefix(name), text, is_passed)
        elif name in ("exec", "nice", "nohup"):  # csh traces the command without them
            yield from _starts(re.sub(r"^\w+( +[+-]\d+)?", "", command), text, is_passed)
        more = "" if is_passed and "$" in command else _word_before(command, text)
        yield r"(?<=\+ )[\w./]+ " if "$" in name else rf"'?{re.escape(name)}'?\s{more}"


def _word_before(command: str, text: str) -> str:
    """A pattern for the flag or operator just before the argument with the text. Every trace shows that too."""
    first, _, rest = command.partition(text)
    found = re.fullmatch(rf"""(?:{_QUOTED}|[^'"\\`(\n])*\s(!?==?|-\w+) +['"]?[\w ]*""", first)
    return rf"(.*\s)?'?{re.escape(found[1])}'?\s" if found and text not in rest else ""
