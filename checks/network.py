"""A relay on each link of a cluster, which delays its bytes, and holds them back while the link is cut."""

import asyncio
import multiprocessing
import re
import socket
import time

ONE_WAY_MS = (10, 80)
ADDRESS = re.compile(r"127\.0\.0\.1:(\d+)")


class Network:
    def __init__(self, cluster, random):
        """Restarts every site and coordinator with a relay's address in place of each one that it dials."""
        owners = {flag_of(node, "--link"): node for node in cluster.coordinators}
        owners |= {ADDRESS.search(node.url)[0]: node for node in cluster.etcd}
        owners |= {flag_of(node, "--pair-listen"): node for node in cluster.sites if node.member}
        self.links, relays = [], []
        nodes = cluster.coordinators + cluster.sites
        for node in nodes:
            for index, (flag, value) in enumerate(zip(node.argv, node.argv[1:]), 1):
                address = ADDRESS.search(value) if flag in ("--coordinator", "--peer", "--etcd", "--partner") else None
                if address and owners[address[0]] is not node:
                    listener = socket.create_server(("127.0.0.1", 0))
                    node.argv[index] = value.replace(address[0], f"127.0.0.1:{listener.getsockname()[1]}", 1)
                    self.links.append((node, owners[address[0]]))
                    relays.append((listener, int(address[1]), random.uniform(*ONE_WAY_MS) / 1000 if flag == "--coordinator" else 0))
        self.is_cut = multiprocessing.Array("b", len(relays), lock=False)
        multiprocessing.Process(target=lambda: asyncio.run(self.serve(relays)), daemon=True).start()
        cluster.restart(nodes)

    def set_cut(self, these, those, is_cut):
        for index, (one, other) in enumerate(self.links):
            if one in these and other in those or one in those and other in these:
                self.is_cut[index] = is_cut

    async def serve(self, relays):
        await asyncio.gather(*(self.relay(index, *relay) for index, relay in enumerate(relays)))

    async def relay(self, index, listener, port, delay_s):
        async def join(near_reader, near_writer):
            await self.await_passage(index, 0)
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                return near_writer.close()
            await asyncio.gather(self.carry(index, delay_s, near_reader, far_writer), self.carry(index, delay_s, far_reader, near_writer))

        await (await asyncio.start_server(join, sock=listener)).serve_forever()

    async def carry(self, index, delay_s, reader, writer):
        in_flight = asyncio.Queue()

        async def take():
            data = True
            while data:
                try:
                    data = await reader.read(65536)
                except OSError:
                    data = b""
                in_flight.put_nowait((time.monotonic() + delay_s, data))

        async def give():
            while True:
                due, data = await in_flight.get()
                await self.await_passage(index, due)
                if not data:
                    return writer.close()
                if not writer.is_closing():
                    writer.write(data)

        await asyncio.gather(take(), give())

    async def await_passage(self, index, due):
        await asyncio.sleep(due - time.monotonic())
        while self.is_cut[index]:
            await asyncio.sleep(0.01)


def flag_of(node, flag):
    return node.argv[node.argv.index(flag) + 1]
