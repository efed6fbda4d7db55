"""Every system call has a class in pilot/system_calls.py."""

import re
import subprocess
from pathlib import Path

from towline.pilot import system_calls
from towline.pilot.system_calls import CALLS, Fate


def test_every_call_in_this_machines_headers_has_a_class_under_its_own_number():
    macros = subprocess.check_output(["cc", "-E", "-dM", "-include", "sys/syscall.h", "-xc", "/dev/null"], text=True)
    known = {int(number): name for name, number in re.findall(r"#define __NR_(\w+) (\d+)", macros)}
    assert len(known) > 330
    assert {number: CALLS.get(number, ("no class",))[0] for number in known} == known


def test_no_call_has_two_classes():
    words = re.findall(r"\b\w+:(\d+)\b", Path(system_calls.__file__).read_text())
    assert sorted(map(int, words)) == sorted(CALLS)


def test_calls_without_a_class_are_absent():
    absent = system_calls.absent_ranges()
    for number in (*range(1000), system_calls.FIRST_X32_CALL - 1):
        assert any(number in gap for gap in absent) == (CALLS.get(number, ("", Fate.ABSENT))[1] is Fate.ABSENT)
