"""Usage: link_proxy.py SETTINGS_FILE LISTEN_PORT:TARGET_PORT...

Forwards loopback TCP through one queue per direction. SETTINGS_FILE is JSON with the optional keys
bytes_per_second and delay_seconds, and is read again every 0.1 s.
"""

import asyncio
import json
import sys
import time

settings = {}
busy_until = [0.0, 0.0]


async def read_chunks(reader, queue, direction):
    try:
        while data := await reader.read(1460 if settings.get("bytes_per_second") else 65536):
            if rate := settings.get("bytes_per_second"):
                busy_until[direction] = (
                    max(busy_until[direction], time.monotonic()) + len(data) / rate
                )
                await asyncio.sleep(busy_until[direction] - time.monotonic())
            queue.put_nowait((time.monotonic() + settings.get("delay_seconds", 0), data))
    except OSError:
        pass
    queue.put_nowait((0, b""))


async def write_chunks(writer, queue):
    try:
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
            await writer.drain()
    except OSError:
        pass


async def forward_connection(reader, writer, port):
    try:
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        writer.close()
        return
    up, down = asyncio.Queue(), asyncio.Queue()
    steps = (
        write_chunks(target_writer, up),
        write_chunks(writer, down),
        read_chunks(reader, up, 0),
        read_chunks(target_reader, down, 1),
    )
    tasks = list(map(asyncio.create_task, steps))
    await asyncio.wait(tasks[:2], return_when=asyncio.FIRST_COMPLETED)
    for task in tasks:
        task.cancel()
    writer.close()
    target_writer.close()


async def main():
    global settings
    servers = []
    for route in sys.argv[2:]:
        port, target_port = map(int, route.split(":"))
        servers.append(
            await asyncio.start_server(
                lambda reader, writer, target=target_port: forward_connection(
                    reader, writer, target
                ),
                "127.0.0.1",
                port,
            )
        )
    while True:
        with open(sys.argv[1]) as file:  # noqa: ASYNC230
            settings = json.load(file)
        await asyncio.sleep(0.1)


asyncio.run(main())
