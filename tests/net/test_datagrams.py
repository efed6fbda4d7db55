import asyncio
import contextlib
import socket

from towline.net.sockets import answer_datagram


async def test_every_asker_gets_its_answer_though_none_reads_until_all_are_sent():
    with contextlib.ExitStack() as stack:
        kind = socket.SOCK_DGRAM | socket.SOCK_NONBLOCK
        proxy, gone, *askers = sockets = [stack.enter_context(socket.socket(socket.AF_UNIX, kind)) for _ in range(20)]
        for each in sockets:
            each.bind("")
        proxy.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        names = [each.getsockname() for each in (gone, *askers)]
        gone.close()
        for name in names:
            answer_datagram(proxy, name * 300, name)
        async with asyncio.timeout(100):  # all at once, since the answers that had to wait come in any order
            answers = await asyncio.gather(*(asyncio.get_running_loop().sock_recv(each, 4096) for each in askers))
        assert answers == [name * 300 for name in names[1:]]
