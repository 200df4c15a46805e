"""One customer's datagram flood in a pass delays another customer's commands by seconds.

beta sends PACKET_RATE datagrams of PACKET_BYTES a second to its payload, on a 2 Mbit/s uplink. 12 devices of alpha, on the same gateway,
echo one byte over new TCP connections. About a quarter of them share beta's WireGuard socket.
--control sends 1,000 datagrams a second.
"""
import concurrent.futures
import contextlib
import json
import socket
import statistics
import time

from harness.cluster import Cluster
from harness.network import RecordingServer
from harness.passes import start_pass
from harness.script import run_reproduction, start_thread

PACKET_RATE, PACKET_BYTES, BATCH_LENGTH, UDP_SEGMENT = 200_000, 32, 60, 103
DURATION_S, MAX_DELAY_S, DEVICE_COUNT = 30, 1.5, 12


def send_load(device, address, packet_rate):
    with device.create_socket(socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, PACKET_BYTES)
        started_at = time.monotonic()
        for index in range(0, packet_rate * DURATION_S, BATCH_LENGTH):
            with contextlib.suppress(OSError):
                sender.sendto(bytes(BATCH_LENGTH * PACKET_BYTES), (address, 9))
            time.sleep(max(started_at + index / packet_rate - time.monotonic(), 0))


def measure_commands(device, address, duration_s):
    """Returns, for each command, the seconds until its handshake and until its echo."""
    delays, deadline = [], time.monotonic() + duration_s
    while (started_at := time.monotonic()) < deadline:
        with device.create_socket() as connection:
            connection.settimeout(60)
            connection.connect((address, 7))
            connected_at = time.monotonic()
            connection.sendall(b"x")
            connection.shutdown(socket.SHUT_WR)
            with contextlib.suppress(TimeoutError):
                connection.recv(1)
        delays.append((round(connected_at - started_at, 2), round(time.monotonic() - started_at, 2)))
        time.sleep(0.5)
    return delays


def connect_first_gateway(cluster, engineer):
    profile = cluster.profiles[engineer]
    with open(cluster.profile_paths[engineer], "w") as file:
        json.dump(profile | {"gateways": profile["gateways"][:1]}, file)
    cluster.start_tunnel(engineer)
    return cluster.namespaces[engineer]


def reproduce_bug(is_control):
    with Cluster(station_count=1, engineers={"b1": "beta"} | {f"a{index + 1}": "alpha" for index in range(DEVICE_COUNT)}) as cluster:
        _server = RecordingServer(cluster, "sat-001", 7, reply=b"x")
        start_pass(cluster)
        flooder, *devices = [connect_first_gateway(cluster, engineer) for engineer in cluster.engineers]
        start_thread(send_load, flooder, cluster.payload_addresses["sat-001", "beta"], 1000 if is_control else PACKET_RATE)
        time.sleep(3)
        with concurrent.futures.ThreadPoolExecutor(DEVICE_COUNT) as executor:
            delays = list(executor.map(lambda device: measure_commands(device, cluster.payload_addresses["sat-001", "alpha"], DURATION_S - 5), devices))
        medians_s = sorted(statistics.median_high(total_s for _, total_s in samples) for samples in delays)
        return medians_s[-1] > MAX_DELAY_S, f"median command times of alpha's {DEVICE_COUNT} devices, in s: {medians_s}"


run_reproduction(reproduce_bug)
