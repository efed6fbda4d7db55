"""Where the compiled shim is installed."""

from pathlib import Path

NATIVE_DIR = Path(__file__).resolve().parent.parent / "_native"
