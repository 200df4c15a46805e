"""A kernel's TCP must resume within 10 s when its window reopens, although it had bytes in flight when the window closed.

--control leaves out the second restart, so the gateway still has the client's last retransmission.
"""
import fcntl
import os
import socket
import struct
import termios
import time

from harness.cluster import Cluster
from harness.script import require_result, run_reproduction, wait_until
from harness.streams import get_stream, send_stream


def count_unacknowledged_bytes(connection):
    return struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0]


def restart_gateways(cluster):
    for name in cluster.gateways:
        cluster.stop_node(name)
    for name in cluster.gateways:
        cluster.start_node(name)
    require_result(wait_until(lambda: cluster.call_api("a1", "GET", "queues")[0] == 200, 40), "access did not resume")


def fill_queue(cluster, stream_id):
    for _ in range(4):
        path = f"streams/{stream_id}/data?final=false&offset={get_stream(cluster, stream_id)['saved_bytes']}"
        require_result(cluster.call_api("a1", "PUT", path, os.urandom(2 << 20), timeout_s=30)[0] == 507, "the queue did not fill")


def reproduce_bug(is_control):
    with Cluster(station_count=1, spacecraft_settings={"queue_limit_bytes": 1 << 20}) as cluster:
        cluster.start_tunnel("a1")
        payload_address = cluster.payload_addresses["sat-001", "alpha"]
        # The window must close before the first timeout. The client then retransmits after about 24 s, and next after 48 s.
        cluster.namespaces["a1"].run_shell(f"ip route add {payload_address} dev passvpn0 rto_min 6s")
        connection = cluster.namespaces["a1"].create_socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
        connection.connect((payload_address, 9000))
        connection.sendall(os.urandom(30_000))
        require_result(wait_until(lambda: count_unacknowledged_bytes(connection) == 0, 20), "the first bytes were not acknowledged")
        stream_id = send_stream(cluster, b"", is_final=False)
        fill_queue(cluster, stream_id)
        heal_partition = cluster.partition_node("a1", cluster.gateways)
        restart_gateways(cluster)
        time.sleep(5)
        fill_queue(cluster, stream_id)  # It takes the part of the connection's window that the rebuild has not reserved again.
        heal_partition()
        connection.sendall(os.urandom(50_000))
        time.sleep(28)
        require_result(count_unacknowledged_bytes(connection) > 0, "the window stayed open")
        if not is_control:
            restart_gateways(cluster)
        require_result(cluster.call_api("a1", "POST", f"streams/{stream_id}/cancel")[0] == 200, "the cancellation failed")
        freed_at = time.time()
        require_result(wait_until(lambda: count_unacknowledged_bytes(connection) == 0, 130), "the client never resumed")
        delay_s = time.time() - freed_at
        return delay_s > 10, f"the bytes were acknowledged {delay_s:.1f} s after the queue had room"


run_reproduction(reproduce_bug)
