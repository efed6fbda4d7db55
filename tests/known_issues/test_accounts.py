"""The README, the tests and the journal agree on which bugs are open."""

import re

from tests.known_issues.runner import CASES, case_names

ROOT = CASES.parents[2]


def test_each_listed_issue_has_a_test_and_a_file_in_the_journal():
    section = (ROOT / "README.md").read_text().partition("## Known issues")[2].partition("\n## ")[0]
    listed = re.findall(r"(?m)^\| `([\w-]+)` \|", section)
    sources = "".join(file.read_text() for file in CASES.parent.glob("test_*.py"))
    assert sorted(listed) == sorted({*case_names(), *re.findall(r'known_issue\("([\w-]+)"', sources)})
    assert [name for name in listed if not (ROOT / f"journal/bugs/{name}.md").exists()] == []
