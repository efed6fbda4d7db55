"""Times round trips on a job's own TCP connection, within a node and between two, beside mpiexec on one machine."""

import asyncio
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from tests.support.rig import Rig
from towline.protocol.jobs import Cells
from towline.protocol.orders import Exited

RUNS = 3


def show(name, printed):
    print(f"{name:10}", *(f"{size} B: {us} us " for size, us in map(str.split, printed.splitlines())), flush=True)


async def main(top):
    (inputs := top / "in").mkdir()
    source = Path(__file__).with_name("programs") / "round_trips.c"
    subprocess.run(["cc", "-O2", "-o", inputs / "trips", source], check=True)
    stock = [Path(sys.executable).with_name("mpiexec"), "-hosts", "127.0.0.1", "-n", "2", "./trips", "127.0.0.1"]
    async with Rig(top / "rig") as rig:
        nodes = await rig.add_nodes("a", "a")
        for _ in range(RUNS):
            show("mpiexec", subprocess.check_output(stock, cwd=inputs, stdin=subprocess.DEVNULL, text=True))
            for name, count in (("one node", 1), ("two nodes", 2)):
                cells = Cells(most_ranks=[2 // count], are_whole=True)
                run = rig.launch(await rig.spec(2, "./trips", "rank-0", inputs=inputs, cells=cells), nodes[:count])
                show(name, await rig.printed(await run.report(Exited)))
                await run.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(main(Path(directory)))
