"""Relays TCP and UDP from a free loopback port to each listed loopback port, with delay, and UDP loss. Prints the ports as JSON.

Usage: delay_proxy.py ONE_WAY_DELAY_S UDP_LOSS PORT...

The client selects UDP only if the TCP handshake is slow. So with USE_TUN=1, which needs a network namespace of its own,
the ports are reached at 198.18.0.2, through a TUN device that delays every packet by 4 ms more.
"""
import asyncio
import fcntl
import json
import os
import random
import socket
import struct
import subprocess
import sys

LISTEN_HOST = "198.18.0.1" if os.environ.get("USE_TUN") else "127.0.0.1"
DELAY_S, LOSS, TARGET_PORTS = float(sys.argv[1]), float(sys.argv[2]), [int(port) for port in sys.argv[3:]]


async def copy_stream(reader, writer):
    loop, queue = asyncio.get_running_loop(), asyncio.Queue(64)

    async def write_chunks():
        while True:
            due_at, chunk = await queue.get()
            await asyncio.sleep(due_at - loop.time())
            if not chunk:
                return writer.close()
            if not writer.is_closing():
                writer.write(chunk)

    task, chunk = asyncio.create_task(write_chunks()), True
    while chunk:
        try:
            chunk = await reader.read(1 << 16)
        except OSError:
            chunk = b""
        await queue.put((loop.time() + DELAY_S, chunk))
    await task


def open_udp_socket():
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    udp.setblocking(False)
    return udp


def send_datagram(udp, data, address):
    try:
        udp.sendto(data, address)
    except OSError:
        pass


async def start_proxy(target_port):
    loop, target, upstreams = asyncio.get_running_loop(), ("127.0.0.1", target_port), {}

    async def relay_connection(reader, writer):
        try:
            upstream_reader, upstream_writer = await asyncio.open_connection(*target)
        except OSError:
            return writer.close()
        await asyncio.gather(copy_stream(reader, upstream_writer), copy_stream(upstream_reader, writer))

    def relay_datagram(source, find_route):
        data, address = source.recvfrom(65535)
        if random.random() >= LOSS:
            destination, address = find_route(address)
            loop.call_later(DELAY_S, send_datagram, destination, data, address)

    def find_upstream(client):
        if client not in upstreams:
            print("UDP client", client, file=sys.stderr)
            upstreams[client] = open_udp_socket()
            upstreams[client].bind(("127.0.0.1", 0))
            loop.add_reader(upstreams[client], relay_datagram, upstreams[client], lambda _: (udp, client))
        return upstreams[client], target

    server = await asyncio.start_server(relay_connection, LISTEN_HOST, 0)
    port, udp = server.sockets[0].getsockname()[1], open_udp_socket()
    udp.bind((LISTEN_HOST, port))
    loop.add_reader(udp, relay_datagram, udp, find_upstream)
    return port


def start_reflector():
    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))]:
        sys.exit("USE_TUN is set, expected an empty network namespace")
    loop, tun = asyncio.get_running_loop(), os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"delay0", 0x1001))  # TUNSETIFF with IFF_TUN | IFF_NO_PI
    subprocess.run("ip address add 198.18.0.1/30 dev delay0 && ip link set delay0 up", shell=True, check=True)

    def reflect_packet():
        packet = os.read(tun, 65535)
        if packet[0] >> 4 == 4:  # Swapping the addresses changes no checksum.
            loop.call_later(0.004, os.write, tun, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])

    loop.add_reader(tun, reflect_packet)


async def main():
    if os.environ.get("USE_TUN"):
        start_reflector()
    print(json.dumps([await start_proxy(port) for port in TARGET_PORTS]), flush=True)
    await asyncio.sleep(3600)


asyncio.run(main())
