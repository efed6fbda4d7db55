"""Tells a shell's trace of a command, such as `grep 'NORMAL END' log`, from what a command prints.

A trace can show the success text only where a script hands that text to a command, and it shows that command first.
So the job's own scripts say how such a line begins.
"""

import re
from collections.abc import Collection, Iterator, Mapping

from towline.batch.shells import is_shell_script, shell_among, split_here_documents

_QUOTED = r"""'[^']*'|"(?:\\.|[^"\\])*+"|\\."""
_COMMAND = re.compile(rf"#[^\n]*|((?:{_QUOTED}|(?<=\S)#|[^#;|&\n`])++)", re.S)  # a comment gives an empty one
_SUBSTITUTION = re.compile(r"(?=(?:\$\(|`)([^`\n]{1,1000}))")
_OPENING = re.compile(r"(?:\s+|[({!]|(?:then|else|elif|do|until|time|function \w+)\s|[^\s=(]*\s?\(\)|[^\s(]+\))*+")
_ASSIGNMENT = re.compile(rf"(\w+) ?= ?((?:{_QUOTED}|\S)*+)\s*", re.S)
_NAMED = re.compile(r"\b(\w+) ?=|\b(?:for|foreach|setenv) (\w+)")
_CONDITION = re.compile(r"(if|while)\b")
_USUAL_PROMPT = r"\++(\S+:\d+>)? "  # zsh adds the script and the line
_SETS_PROMPT = re.compile(rf"(?:\bPS4([+:]?)=|\bsetenv PS4 +)((?:{_QUOTED}|[^\s;&|)])*+)", re.S)
_WORD = re.compile(r"[\w./+-]+")
_PASSES_ON = re.compile(r"\b(cat|tee|sed|tr|envsubst)\b(?!.*\.(awk|sed|py|pl|R|ncl)\b)")  # unless it writes a program
# With any of these a trace has no prompt.
_WITHOUT_PROMPT = re.compile(
    r"(?<![\w.])((set|(ba|da|k|z|t?c)?sh)( +-\w+| +-\w*o +\w+)* +(-\w*[vV]\w*|verbose|echo)"
    r"|t?csh( +-\w+)* +-\w*[xX]\w*)\b"
)


def trace_pattern(text: str, scripts: Collection[str], env: Mapping[str, str]) -> str:
    """A regular expression for what stands before the text on a line of a trace. Empty if no trace can hold it."""
    parts = [part for script in scripts for part in _parts(script)]
    code = [part for part, is_shells in parts if is_shells]
    commands = [command for each in code for command in _commands(each)]
    carriers = _carriers(text, commands, {name for name, value in env.items() if text in value})
    starts = "|".join(sorted({start for command in carriers for start in _starts(command, text)}))
    if not any(map(_WITHOUT_PROMPT.search, scripts)):
        values = {"$PS4" * bool(adds) + value for each in scripts for adds, value in _SETS_PROMPT.findall(each)}
        prompts = "|".join([_USUAL_PROMPT, *map(_prompt, sorted(values | ({env["PS4"]} if "PS4" in env else set())))])
        return starts and rf"^({prompts})(\w+=\S* )*({starts})"
    verbatim = []
    for part, is_shells in parts:
        sources = (line.partition(text)[0].lstrip() for line in part.split("\n") if text in line)
        sign_of_code = "['\"#]" if is_shells else "['\"#/]"
        verbatim += [rf"^\s*{re.escape(source)}$" for source in sources if re.search(sign_of_code, source)]
    return "|".join([rf"(?<![A-Za-z_])({starts})"] * bool(starts) + verbatim)


def _parts(script: str) -> Iterator[tuple[str, bool]]:
    """Its code, and its here-documents, each with whether it is a shell's code. One that may be printed is left out."""
    pending = [script]
    while pending:
        code, documents = split_here_documents(pending.pop())
        yield code, True
        for line, body in documents:
            words = _WORD.findall(line)
            if shell_among(words) or any(is_shell_script(word, body) for word in words):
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
        uses = re.compile(r"\$\{?([1-9@*]" + "".join(rf"|{re.escape(name)}\b" for name in names) + ")")
        found = [each for each in commands if text in each or uses.search(each)]
    return found


def _starts(command: str, text: str) -> Iterator[str]:
    """Patterns for how a trace shows the command."""
    command = _OPENING.sub("", command, count=1)
    if condition := _CONDITION.match(command):
        yield rf"{condition[1]} \("  # of csh
        yield from _starts(command[condition.end() :], text)
    elif assignment := _ASSIGNMENT.match(command):
        value = assignment[2].partition(text)[0].lstrip("'\"")
        yield rf"""{assignment[1]}=(\$?['"][^'"]*|{re.escape(value)}|)$"""
        yield from _starts(command[assignment.end() :], text)
    elif command:
        name = command.split()[0]
        if name in ("export", "readonly"):  # bash traces the assignment too
            yield from _starts(command.removeprefix(name), text)
        yield r"(?<=\+ )[\w./]+ " if "$" in name else rf"'?{re.escape(name)}'?\s"
