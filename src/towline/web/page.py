"""Builds the page as one file with no outside assets."""

import base64
import hashlib
import string
from importlib.resources import files

import msgspec

from towline.protocol.progress import USE_WORDS
from towline.protocol.timeline import Timeline

_SCRIPTS = ("layout.js", "chart.js", "progress.js", "filter.js", "app.js")


def render_page(timeline: Timeline | None = None) -> str:
    """With a timeline, the page stands alone. Without, it asks the server that it came from."""
    assets = files(__package__) / "assets"
    script = "".join((assets / name).read_text(encoding="utf-8") for name in _SCRIPTS)
    style = (assets / "style.css").read_text(encoding="utf-8")
    policy = (
        f"default-src 'none'; connect-src 'self'; img-src data:; script-src {_hash(script)}; style-src {_hash(style)}"
    )
    data = msgspec.json.encode(timeline).decode().replace("<", "\\u003c")  # so that no name can end the element
    page = string.Template((assets / "page.html").read_text(encoding="utf-8"))
    return page.substitute(
        policy=policy, style=style, script=script, data=data, words=msgspec.json.encode(USE_WORDS).decode()
    )


def _hash(source: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(source.encode()).digest()).decode()}'"
