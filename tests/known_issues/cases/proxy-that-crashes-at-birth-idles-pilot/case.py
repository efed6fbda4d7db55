import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import json

from field_nodes import home, inputs, must, need, start_slurm, status, tl, top, until, words_of_slurm
from field_slurm import CONTROL, describe, main, show, slurm_site


def case():
    start_slurm(3)
    (python := top / "python").write_text(f"""#!/bin/bash
[ "$(hostname)" != n1 ] || {"exit 1" if CONTROL else "{ ulimit -c 0; kill -BUS $$; }"}
exec {sys.executable} "$@"
""")
    python.chmod(0o755)
    describe({"a": slurm_site(3, {"python": str(python)}, max_nodes_per_pilot=3, max_pilots=1)})
    need(tl("up"))
    jobs = json.loads(
        need(tl("submit", "--json", "-n", 2, "--array", "1-3", "--input", inputs("in", "sleep 100"), "--", "./job.sh"))
    )["jobs"]
    must(
        until(lambda: any("n1: task" in file.read_text() for file in (home / "logs/pilots-a").glob("*.log")), 60),
        "no proxy has failed",
    )
    has_started = until(lambda: any(status(job)["incarnations"] for job in jobs), 75, 2)
    words_of_slurm()
    show("pilots")
    show("sites")
    return has_started


main(case)
