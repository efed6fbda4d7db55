"""Tells the programs that may be a model from the tools around them. Whatever it does not know may be a model."""

import mmap
import os
import re
from collections.abc import Sequence

from towline.protocol.queue_commands import ANSWERED, LAUNCHER
from towline.shell.shells import shell_among

# These pass on the words of others, or have none.
_TOOL = re.compile(
    r"[bxz]*cat|tee|head|tail|[efz]?grep|sed|[gmn]?awk|cut|tr|sort|uniq|wc|diff|cmp|echo|printf|printenv|seq|expr|bc"
    r"|cp|mv|rm|ln|ls|mkdir|rmdir|mktemp|touch|chmod|find|stat|du|df|tar|rsync|g(un)?zip|basename|dirname|readlink"
    r"|realpath|pwd|date|sleep|hostname|uname|id|whoami|nproc|true|false|test|\[|which|towline-\w+"
)
# These start another program, which is then judged by itself.
_WRAPPER = re.compile(r"env|time|timeout|nice|nohup|stdbuf|taskset|numactl|xargs")


def is_common_tool(program: str) -> bool:
    return bool(_TOOL.fullmatch(os.path.basename(program)))


def may_be_a_model(words: Sequence[str]) -> bool:
    """Takes a program's command. A shell may be one if it runs a script, and not only the words after `-c`."""
    name = os.path.basename(words[0]) if words else ""
    if is_common_tool(name) or _WRAPPER.fullmatch(name) or LAUNCHER.fullmatch(name) or name in ANSWERED:
        return False
    return not (shell_among([name]) and words[1:] and re.fullmatch(r"-[a-z]*c[a-z]*", words[1]))


def has_bytes(program: str, text: bytes) -> bool:
    with open(program, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        return data.find(text) >= 0


def counted(programs: int, *, is_first: bool) -> int:
    """With one more. That of a rank's first process is the wrapper or the model, unless it comes after others."""
    return programs + (programs > 0 or (programs == 0 and not is_first))
