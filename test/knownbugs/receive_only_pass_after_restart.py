"""After a reboot of the spacecraft in a gap, the next receive-only pass carries nothing. --control omits the reboot."""
import os
import signal
import socket
import time

from harness.cluster import Cluster
from harness.network import RecordingServer, count_received_bytes, get_acknowledged_bytes
from harness.passes import end_pass, start_pass
from harness.script import require_result, run_reproduction, sleep_until, wait_until

BYTE_COUNT = 1_000_000


def reproduce_bug(is_control):
    with Cluster() as cluster:
        cluster.start_tunnel("a1")
        server = RecordingServer(cluster, "a1", 9000)
        start_pass(cluster)
        end_pass(cluster)
        connection = cluster.namespaces["sat-001"].create_socket()
        connection.connect((cluster.get_device_address("a1"), 9000))
        connection.sendall(os.urandom(BYTE_COUNT))
        connection.shutdown(socket.SHUT_WR)
        require_result(wait_until(lambda: get_acknowledged_bytes(connection) > BYTE_COUNT, 30), "the spacecraft did not save the bytes in 30 s")
        connection.close()
        if not is_control:
            cluster.stop_node("sat-001", signal.SIGTERM)
            os.remove(f"{cluster.directory}/data/sat-001/time")  # A reboot invalidates it.
            cluster.start_node("sat-001")
        origin = time.time() + 5
        cluster.apply_plan([("gs-01", "sat-001", origin, origin + 15, 0, 2_000_000), ("gs-01", "sat-001", origin + 3000, origin + 3600, 2_000_000, 2_000_000)])
        sleep_until(origin + 17)
        received_bytes = count_received_bytes(server)
        return received_bytes < BYTE_COUNT, f"the receiver has {received_bytes} of {BYTE_COUNT} bytes after the receive-only pass"


run_reproduction(reproduce_bug)
