from operators_sites import CONTROL, run


def main(s):
    s.describe("a", "b")
    with s.editing() as settings:
        settings["sites"]["b"]["stores"].append({"address": f"127.0.0.1:{s.port('b') + 8}", "path": "second"})
    s.add_all()
    job, digest = s.result()
    with s.editing() as settings:
        del settings["sites"]["b"]["stores"][1 if CONTROL else 0]
    return s.tl("apply", show=True).returncode == 0 and s.fetches(job, digest)


run(main)
