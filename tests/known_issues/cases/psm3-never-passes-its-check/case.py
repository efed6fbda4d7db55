import json
from pathlib import Path

HERE = Path(__file__).resolve().parent
import mpi_lab as m


def main():
    """PSM3_LIBFABRIC names a folder with a libfabric.so.1 that has psm3, built in or as libpsm3-fi.so beside it."""
    folder = Path(m.os.environ.pop("PSM3_LIBFABRIC", "/nonexistent"))
    if not (folder / "libfabric.so.1").exists():
        m.give_up("PSM3_LIBFABRIC names no folder with libfabric.so.1")
    network, of_the_site = "psm3", {"LD_LIBRARY_PATH": str(folder), "FI_PROVIDER_PATH": str(folder)}
    if m.CONTROL:
        of_the_site["PSM3_NIC_LOOPBACK"] = "1"
    m.os.environ.update(of_the_site)
    with m.case(network, options={"shared": [str(folder)]}) as one:
        for name in of_the_site:
            del m.os.environ[name]
        m.build(one.top / "in", HERE / "model.c")
        [job] = one.submit("-n", 2, "--", "./model")
        state, got = m.ending(one, job)
        said = json.loads(one.tl("sites", "--json")[1])[0]["network"]
        used = [each["network"] for each in m.status(one, job)["incarnations"]]
        print(f"the site: {said}\nthe job: {state}, over {used}")
        if "fi_getinfo" in said:
            m.give_up("psm3 finds no device in the lab")
        return (state, got, used) == ("completed", "done", [network])


m.run(main)
