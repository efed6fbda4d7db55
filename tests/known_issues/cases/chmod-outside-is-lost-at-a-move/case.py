"""A script makes a brought tool executable, runs it, loses its pilot, and runs it again.

CONTROL=1: the tool lies in the input directory.
"""

from small_lab import CONTROL, case, give_up, has_ended, run, status

SCRIPT = """#!/bin/bash
chmod +x "$1/post.sh" || exit 3
"$1/post.sh" first
echo waiting >&2
while [ ! -e GO ]; do sleep 0.2; done
"$1/post.sh" second
echo end
"""


def main():
    with case() as one:
        tools = one.top / ("in/tools" if CONTROL else "tools")
        tools.mkdir()
        (tools / "post.sh").write_text('#!/bin/bash\necho "$1"\n')
        (one.top / "in/job.sh").write_text(SCRIPT)
        (one.top / "in/job.sh").chmod(0o755)
        (job,) = one.submit("-n", 1, *(() if CONTROL else ("--bring", tools)), "--", "./job.sh", tools)
        one.until(lambda: "waiting" in one.tl("logs", job, "--stderr")[1] or has_ended(one, job), 60, "the first run")
        if not has_ended(one, job):
            if one.tl("checkpoint", job)[0]:
                give_up("no checkpoint")
            for site in ("east", "west"):
                one.tl("lab", "fault", "kill_pilot", "--site", site, "--pilots", 9)
            one.until(
                lambda: len((now := status(one, job))["incarnations"]) > 1 and now["state"] == "running",
                60,
                "the restart",
            )
            (one.top / "GO").touch()
            one.tl("put", job, one.top / "GO")
            one.until(lambda: has_ended(one, job), 60, "the job's end")
        end, words = status(one, job), one.tl("logs", job)[1].split()
        print(f"the job is {end['state']} ({end.get('reason')}), and printed:", *words)
        print(one.tl("logs", job, "--stderr")[1].replace(str(one.top), ""))
        is_refused = (
            end["state"] == "failed" and not words and "post.sh" in end["reason"] and "outside" in end["reason"]
        )
        return (is_refused and not CONTROL) or (end["state"] == "completed" and words == ["first", "second", "end"])


run(main)
