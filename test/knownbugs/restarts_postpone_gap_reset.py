"""docs/internals/edge.md: a connection whose acknowledged bytes a spacecraft's disk has lost is reset within 130 s.

After the rollback, the spacecraft restarts every 10 s, and each start begins the timeout again. --control restarts it only once.
"""
import os
import shutil
import socket
import time

from harness.cluster import Cluster, restart_node
from harness.network import get_acknowledged_bytes
from harness.passes import end_pass, start_pass
from harness.script import require_result, run_reproduction, wait_until
from harness.streams import send_stream

TIMEOUT_S, RESTART_INTERVAL_S = 150, 10


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        disk, listener = cluster.directory + "/data/sat-001", cluster.listen_tcp("sat-001", 9000)
        listener.settimeout(20)
        start_pass(cluster)
        send_stream(cluster, b"request")
        connection, _ = listener.accept()
        time.sleep(2)
        end_pass(cluster)
        shutil.copytree(disk, disk + ".old")
        connection.sendall(bytes(1000))
        require_result(wait_until(lambda: get_acknowledged_bytes(connection) >= 1000, 5), "the reply was not acknowledged")
        cluster.stop_node("sat-001")
        shutil.rmtree(disk)
        os.rename(disk + ".old", disk)
        cluster.start_node("sat-001")
        started_at = time.time()
        while time.time() < started_at + TIMEOUT_S:
            if wait_until(lambda: connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), RESTART_INTERVAL_S):
                return False, f"the connection was reset {time.time() - started_at:.0f} s after the rollback"
            if not is_control:
                restart_node(cluster, "sat-001")
        return True, f"the payload's connection is still open {TIMEOUT_S} s after the rollback"


run_reproduction(reproduce_bug)
