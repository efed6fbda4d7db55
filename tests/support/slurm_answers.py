"""What a real Slurm answered, kept in `tests/slurm_answers/`. On a busy machine it may hang or answer otherwise.

A test whose question has changed asks the real Slurm again, and rewrites its file. Delete the folder to ask everything.
"""

import hashlib
import json
from pathlib import Path

import pytest

from tests.support.slurm import HAS_SLURM, WHAT_IS_NEEDED

ANSWERS = Path(__file__).parents[1] / "slurm_answers"


def answer_of_slurm(name, question, ask):
    """`question` is all that the answer depends on. It and what `ask` returns must be as JSON can hold them."""
    file, digest = ANSWERS / f"{name}.json", hashlib.sha256(json.dumps(question).encode()).hexdigest()
    if file.exists() and (kept := json.loads(file.read_text()))["question"] == digest:
        return kept["answer"]
    if not HAS_SLURM:
        pytest.skip(WHAT_IS_NEEDED)
    text = json.dumps({"question": digest, "answer": ask()}, indent=0, sort_keys=True)
    ANSWERS.mkdir(exist_ok=True)
    file.write_text(f"{text}\n")
    return json.loads(text)["answer"]
