"""Coverage-guided fuzzing of one decoder: `python -m tests.fuzz NAME DIR [-max_total_time=60]`. Needs atheris.

DIR keeps the corpus, and any input that fails. With no name, it lists the decoders.
"""

import logging
import sys
from pathlib import Path

import atheris

with atheris.instrument_imports(include=["towline"]):
    from tests.fuzz.decoders import DECODERS

if len(sys.argv) < 3:
    print(*DECODERS, sep="\n")
    sys.exit()
logging.disable()
decoder, corpus = DECODERS[sys.argv[1]](), Path(sys.argv[2])
corpus.mkdir(parents=True, exist_ok=True)
for number, example in enumerate(decoder.examples):
    (corpus / f"example-{number}").write_bytes(example)
options = ["-max_len=6000", "-timeout=10", f"-artifact_prefix={corpus}/", *sys.argv[3:]]
atheris.Setup([sys.argv[0], str(corpus), *options], lambda data: decoder.takes(data) and None)
atheris.Fuzz()
