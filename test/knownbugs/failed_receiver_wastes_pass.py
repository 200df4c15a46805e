"""A receive-only pass carries nothing beside a two-way station whose receiver has failed (not with --control). All three ends use `passvpn modem`."""
import os
import socket
import time

from harness.cluster import Cluster, start_adapter
from harness.passes import end_pass, plan_contacts, start_pass
from harness.script import run_reproduction, sleep_until, start_thread
from harness.streams import listen_udp

RATE_BPS, BYTE_COUNT = 1_000_000, 500_000
PORTS = {"gs-01": 7500, "gs-02": 7600, "sat-001": 7700}


def relay_frames(modem, receivers):
    while frame := modem.recv(10_000):
        for name in list(receivers):
            modem.sendto(frame, ("127.0.0.1", PORTS[name] + 1))


def reproduce_bug(is_control):
    with Cluster() as cluster:
        receivers = {"gs-01": ["sat-001"], "gs-02": [], "sat-001": ["gs-01", "gs-02"]}
        for name, port in PORTS.items():
            start_thread(relay_frames, listen_udp(cluster, "radio-1", port + 2), receivers[name])
            start_adapter(cluster, name, port, protocol="udp", modem_address=f"127.0.0.1:{port + 2}", receive_address=f"127.0.0.1:{port + 1}",
                          frame_bytes=1504, uplink_bps=RATE_BPS, downlink_bps=RATE_BPS)
        start_pass(cluster)
        end_pass(cluster)
        time.sleep(10)  # The adapter on board keeps lock for some seconds after the last frame.
        if not is_control:
            receivers["sat-001"].remove("gs-01")
        connection = cluster.namespaces["sat-001"].create_socket()
        connection.connect((cluster.get_device_address("a1"), 9000))
        connection.sendall(os.urandom(BYTE_COUNT))
        connection.shutdown(socket.SHUT_WR)
        sleep_until(plan_contacts(cluster, [("gs-01", 5, 30, RATE_BPS, RATE_BPS), ("gs-02", 7, 28, 0, RATE_BPS)]) + 32)
        byte_count = sum(queue["downlink_bytes"] for queue in cluster.call_api("operator", "GET", "queues")[1]["queues"])
        return byte_count < BYTE_COUNT, f"the ground has {byte_count} of {BYTE_COUNT} bytes"


run_reproduction(reproduce_bug)
