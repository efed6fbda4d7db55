"""Reads `--deliver GLOB:SITE:DIR`."""

import os
import re
from collections.abc import Iterable

from towline.client.placeholders import Values, fill
from towline.protocol.base import Refusal
from towline.protocol.delivery import STATE_NAME
from towline.protocol.jobs import Delivery
from towline.store.tree_patterns import Patterns

_FORM = re.compile(r"(.+?):([^:/]+):([/{].*)", re.DOTALL)


def parse_delivery(text: str) -> tuple[str, str, str]:
    if not (match := _FORM.fullmatch(text)):
        raise ValueError(
            f"`deliver` takes GLOB:SITE:DIR with an absolute DIR, such as 'history/*.nc:kestrel:/projects/gyre/"
            f"{{member}}', and not {text[:200]!r}"
        )
    try:
        Patterns([match[1]])
    except Refusal as refusal:
        raise ValueError(f"`deliver`: {refusal}") from None
    return match[1], match[2], match[3]


def may_be_delivered(path: str, deliveries: Iterable[Delivery]) -> bool:
    """Whether a delivery may have made this file or folder, if its site has this machine's file system."""
    real = os.path.realpath(os.fsencode(path))
    for each in deliveries:
        below = real.removeprefix(os.path.realpath(os.fsencode(each.directory)) + b"/")
        is_towlines = below.startswith(STATE_NAME + b"/")
        if below != real and (is_towlines or os.path.isdir(real) or Patterns([each.pattern]).choose(below)):
            return True
    return False


def delivery_for(text: str, values: Values) -> Delivery:
    pattern, site, directory = (fill(part, values) for part in parse_delivery(text))
    if ".." in directory.split("/"):  # only the site knows where that leads
        raise Refusal(f"--deliver: write {directory} without `..`")
    return Delivery(pattern=pattern, site=site, directory=re.sub("^/+", "/", os.path.normpath(directory)))
