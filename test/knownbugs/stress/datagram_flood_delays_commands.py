"""One customer's datagram flood in a pass delays another customer's commands by seconds.

acme sends PACKET_RATE datagrams of PACKET_BYTES a second to its payload, on a 2 Mbit/s uplink. 12 devices of demo, on the same gateway,
echo one byte over new TCP connections. About a quarter of them share acme's WireGuard socket.
--control sends 1,000 datagrams a second.
"""
import contextlib
import json
import os
import socket
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_script

PACKET_RATE = 1000 if IS_CONTROL else int(os.environ.get("PACKET_RATE", "200_000"))
PACKET_BYTES, BATCH_LENGTH, UDP_SEGMENT = 32, 60, 103
DURATION_S, MAX_DELAY_S, DEVICE_COUNT = 30, 1.5, 12


def send_load(device, address):
    with device.create_socket(socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, PACKET_BYTES)
        started_at = time.monotonic()
        for index in range(0, PACKET_RATE * DURATION_S, BATCH_LENGTH):
            with contextlib.suppress(OSError):
                sender.sendto(bytes(BATCH_LENGTH * PACKET_BYTES), (address, 9))
            time.sleep(max(started_at + index / PACKET_RATE - time.monotonic(), 0))


def measure_commands(device, address, duration_s):
    """Returns, for each command, the seconds until its handshake and until its echo."""
    delays, deadline = [], time.monotonic() + duration_s
    while (started_at := time.monotonic()) < deadline:
        with device.create_socket() as connection:
            connection.settimeout(60)
            connection.connect((address, 7))
            connected_at = time.monotonic()
            connection.sendall(b"x")
            with contextlib.suppress(TimeoutError):
                connection.recv(1)
        delays.append((round(connected_at - started_at, 2), round(time.monotonic() - started_at, 2)))
        time.sleep(0.5)
    return delays


def connect_device(cluster, engineer, device):
    """Connects a new device to the first gateway."""
    path = cluster.create_profile(engineer, device)
    with open(path) as file:
        profile = json.load(file)
    with open(path, "w") as file:
        json.dump({**profile, "gateways": profile["gateways"][:1]}, file)
    return cluster.connect_tunnel(path)


def test_isolation(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 0, 420, 2_000_000, 50_000_000)], customers=["acme"], backhaul_delay_ms=10)
    acme, address = connect_device(cluster, "acme-engineer", "flood"), cluster.get_payload_address("demo", "sat-001")
    devices = [connect_device(cluster, "demo-engineer", f"device-{index}") for index in range(DEVICE_COUNT)]
    threading.Thread(target=send_load, args=(acme, cluster.get_payload_address("acme", "sat-001")), daemon=True).start()
    time.sleep(3)
    with ThreadPoolExecutor(DEVICE_COUNT) as executor:
        delays = list(executor.map(lambda device: measure_commands(device, address, DURATION_S - 5), devices))
    medians_s = sorted(statistics.median_high(total_s for _, total_s in samples) for samples in delays)
    return medians_s[-1] > MAX_DELAY_S, f"median command times of demo's {DEVICE_COUNT} devices, in s: {medians_s}"


run_script(test_isolation)
