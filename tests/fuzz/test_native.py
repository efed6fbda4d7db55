"""The C that parses input inside a rank, under the address and undefined-behaviour sanitizers.

For a coverage-guided run, build a harness with `clang -fsanitize=fuzzer,address,undefined` and without driver.c.
With -DWELL_FORMED, `frames` repairs its input, and then checks every byte that is received.
"""

import random
import struct
import subprocess
from pathlib import Path

import pytest

from tests.fuzz.test_decoders import mutated

HERE = Path(__file__).parent
EAGER, UNTAGGED, OFFER, TAKE, DATA, CREDIT, SOCKET_FOLLOWS, STAMP, WRITE, READ, NETWORK_FOLLOWS, RELAYED = range(12)
WRITES = RELAYED + 1
KINDS = [EAGER, UNTAGGED, OFFER, OFFER, TAKE, DATA, CREDIT, SOCKET_FOLLOWS, STAMP, EAGER, DATA, DATA, DATA]
SIZES = [100, 0, 900, 3000, 0, 600, 0, 0, 0, 700, 4000, 4000, 4000]
FRAMES = b"".join(struct.pack("<4QI2H", i, 1, size, 0, size // 2, KINDS[i], 0) for i, size in enumerate(SIZES))
REGION_AT = 0x10000000
ACCESSES = b"".join(
    struct.pack("<4QI2H", REGION_AT + at, 0, size, 0, length, kind, 0)
    for kind, at, size, length in [
        (WRITE, 0, 4096, 2000),
        (WRITE, 2000, 2096, 2096),
        (READ, 4000, 96, 0),
        (CREDIT, 0, 1, 0),
    ]
)
RELAYS = b"".join(struct.pack("<4QI2H", 7, 0, 300, 2 << 32 | to, 300, RELAYED, 0) for to in (0, 1, 3, 0))
PIECES = b"".join(
    struct.pack("<2QH", REGION_AT + at, 0, size) + bytes(size) for at, size in [(0, 8), (4056, 40), (9, 1)]
)
GATHERED = struct.pack("<4QI2H", 0, 0, len(PIECES), 0, len(PIECES), WRITES, 0) + PIECES
SOCKETS = b"".join(bytes([rank, 0]) for rank in range(2, 48))  # more than a rank has room for
EXAMPLES = {
    "frames": [
        *(bytes([carrier, *rest]) + FRAMES for carrier in range(3) for rest in ([255, 255, 7], [30, 40, 0])),
        *(bytes([carrier, 100, 40, 0]) + frames for carrier in range(3) for frames in (ACCESSES, RELAYS)),
        SOCKETS,
        bytes([0, 100, 40, 0]) + struct.pack("<QII", 1, 1, len(GATHERED)) + GATHERED + bytes(64),  # as a record
        bytes([0, 100, 40, 0]) + struct.pack("<QII2Q", 1, 1, 116, 0, 7) + bytes(160),  # a parcel, as a record
    ],
    "pids": [
        b"/proc/77/status\0" + struct.pack("6i", 1, 2, 77, 4000, 78, 4001),
        b"/proc/8388700/" + b"x" * 90 + b"\0" + struct.pack("2i", 2, 0),
        b"/proc/-5\0" + struct.pack("2i", 255, 1024) + struct.pack("2i", 5, 6) * 1024,
    ],
    "cpuid": [b"0,d0230000,5f42,100,20,0,", b"ffffffff," * 8],
    "pmi": [
        b"cmd=get kvsname=a key=-allgather-1-2\n",
        b"cmd=get kvsname=a key=PMI_process_mapping\n",
        b"cmd=publish_name service=a port=b\n",
        b"cmd=lookup_name service=a\n",
        b"cmd=abort exitcode=3\n",
        b"mcmd=spawn\nnprocs=2\nendcmd\n",
    ],
    "pins": [
        b"A=1;LD_PRELOAD=ours;LD_LIBRARY_PATH=lib\0A=2\0LD_PRELOAD=theirs\0LD_LIBRARY_PATH=",
        b"LD_PRELOAD=a;LD_PRELOAD=b;LD_PRELOAD=c\0LD_PRELOAD=" + b"x" * 3000,
        b"A=1;" * 40,
    ],
    "software": [
        b"A=\0C=3\0\0ld.so\0ld.so\0--argv0\0a\0./a\0",
        b"\0./a\0" + b"word\0" * 40,
        b"A=1\0" * 2 + b"\0a\0a\0",
    ],
}


MODES = [*((name, "RAW") for name in EXAMPLES), ("frames", "WELL_FORMED"), ("frames", "DOORBELL")]


@pytest.mark.parametrize(("name", "mode"), MODES)
def test_damaged_input_never_leads_out_of_bounds(tmp_path, name, mode):
    sources, luck = [HERE / "native" / f"{each}.c" for each in (name, "driver")], random.Random(name)
    options = ["-g", "-D_GNU_SOURCE", f"-D{mode}", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    subprocess.run(["cc", *options, f"-I{HERE.parents[1]}/native", *sources, "-o", tmp_path / name], check=True)
    inputs = EXAMPLES[name] + [mutated(luck, luck.choice(EXAMPLES[name])) for _ in range(5000)]
    stream = b"".join(len(data).to_bytes(4, "little") + data for data in inputs)
    command = [tmp_path / name]
    run = subprocess.run(command, input=stream, capture_output=True, env={"ASAN_OPTIONS": "detect_leaks=0"}, timeout=60)
    assert run.returncode == 0, run.stderr.decode(errors="replace")
    assert int(run.stdout) == len(inputs)
