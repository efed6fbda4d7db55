"""A link's size is the length of its text, whatever it holds on a node's disk."""


async def test_an_absolute_link_into_the_directory_has_the_size_of_its_text(job):
    (job.inputs / "given").symlink_to(job.inputs / "grid")
    a, b = await job.start(2)
    await a.shell("ln -s $PWD/grid made; ln -s grid relative; ln -s /etc/passwd outward; ln -s $TMPDIR/x temporary")
    for process in (a, b):
        for name in ("given", "made", "relative", "outward", "temporary"):
            length = len(await process("os.readlink(name)", name=name))
            assert await process("os.lstat(name).st_size", name=name) == length
            assert await process("os.fstat(os.open(name, os.O_PATH | os.O_NOFOLLOW)).st_size", name=name) == length
            assert await process.shell(f"stat -c %s {name}") == f"{length}\n"
