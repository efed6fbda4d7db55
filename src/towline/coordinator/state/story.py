"""Each job's story, in pages. A very long story keeps its first page and its newest ones."""

import msgspec

from towline.coordinator.state.records import Job
from towline.coordinator.state.tables import Tables, encode
from towline.protocol.jobs import StoryLine

PAGE_LINES = 16
MAX_PAGES = 128
MAX_LINE_CHARS = 4000

_decode_page = msgspec.msgpack.Decoder(list[StoryLine]).decode


def append_line(tables: Tables, job: Job, line: StoryLine) -> None:
    number = job.story_lines // PAGE_LINES
    key = f"{job.id}/{number}"
    page = _decode_page(tables.stories[key]) if key in tables.stories else []
    line.text = line.text[:MAX_LINE_CHARS]
    tables.stories.put(key, encode([*page, line]))
    if number > MAX_PAGES:
        tables.stories.drop(f"{job.id}/{number - MAX_PAGES}")
    job.story_lines += 1


def page_keys(job: Job) -> list[str]:
    last = (job.story_lines - 1) // PAGE_LINES
    return [f"{job.id}/{number}" for number in (0, *range(max(1, last - MAX_PAGES + 1), last + 1))]


def read_story(tables: Tables, job: Job) -> list[StoryLine]:
    lines = [line for key in page_keys(job) for line in _decode_page(tables.stories[key])]
    if left_out := job.story_lines - len(lines):
        gap = StoryLine(at=lines[PAGE_LINES].at, kind="gap", text=f"{left_out} older lines are left out")
        lines.insert(PAGE_LINES, gap)
    return lines
