"""Gateways that lack CPU time give a write neither an ACK nor a refusal for over 10 s.

8,000 connections write 100 bytes twice a second, while three gateways share one core with two busy processes.
--control does not pin the gateways.
"""
import contextlib
import fcntl
import os
import resource
import socket
import struct
import subprocess
import termios
import time

from harness.cluster import Cluster
from harness.script import run_reproduction

CONNECTION_COUNT, WRITE_BYTES, INTERVAL_S, DURATION_S, MAX_STALL_S = 8000, 100, 0.5, 60, 10


def pin_gateways(cluster):
    core = str(max(os.sched_getaffinity(0)))
    for name in cluster.gateways:
        subprocess.run(["taskset", "-a", "-p", "-c", core, str(cluster.processes[name].pid)], check=True, capture_output=True)
    cluster.clients += [subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"]) for _ in range(2)]


def open_connections(namespace, address, connection_count):
    connections = [namespace.create_socket() for _ in range(connection_count)]
    for index, connection in enumerate(connections):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(60 if index % 100 == 99 else 0)
        connection.connect_ex((address, 9000))
        connection.setblocking(False)
    return connections


def measure_stalls(connections):
    """Returns, for each connection, the longest time for which a write had no ACK."""
    states = [{"sent_bytes": 0, "acknowledged_bytes": 0, "progress_at": 0, "stall_s": 0} for _ in connections]
    deadline = time.monotonic() + DURATION_S
    while (started_at := time.monotonic()) < deadline:
        for index, (connection, state) in enumerate(zip(connections, states)):
            if index % 50 == 0:
                time.sleep(max(started_at + INTERVAL_S * index / len(connections) - time.monotonic(), 0))
                now = time.monotonic()
            acknowledged_bytes = state["sent_bytes"] - struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0]
            if acknowledged_bytes > state["acknowledged_bytes"] or acknowledged_bytes == state["sent_bytes"]:
                state["acknowledged_bytes"], state["progress_at"] = acknowledged_bytes, now
            with contextlib.suppress(OSError):  # A refused connection is no stall.
                state["sent_bytes"] += connection.send(bytes(WRITE_BYTES))
                state["stall_s"] = max(state["stall_s"], now - state["progress_at"])
    return [state["stall_s"] for state in states]


def reproduce_bug(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(station_count=1, spacecraft_count=2, engineers={"a1": "alpha", "a2": "alpha"}) as cluster:
        cluster.apply_plan([("gs-01", name, time.time() + 3000, time.time() + 3420, 2_000_000, 50_000_000) for name in cluster.spacecraft])
        connections = []
        for engineer, spacecraft in zip(cluster.engineers, cluster.spacecraft):
            cluster.start_tunnel(engineer)
            connections += open_connections(cluster.namespaces[engineer], cluster.payload_addresses[spacecraft, "alpha"], CONNECTION_COUNT // 2)
        if not is_control:
            pin_gateways(cluster)
        stalls_s = sorted(measure_stalls(connections))
        stalled_count = sum(stall_s > MAX_STALL_S for stall_s in stalls_s)
        return stalled_count, f"{stalled_count} of {len(stalls_s)} connections had no ACK for over {MAX_STALL_S} s; median {stalls_s[len(stalls_s) // 2]:.1f} s, longest {stalls_s[-1]:.1f} s"


run_reproduction(reproduce_bug)
