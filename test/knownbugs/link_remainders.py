"""Short reproductions on the link. Usage: link_remainders.py CASE [--control], where CASE is a key of CASES."""
import contextlib
import signal
import sys
import time

from harness.cluster import Cluster, restart_node
from harness.passes import LATE_PASS, end_pass, plan_contacts, start_pass
from harness.script import format_time, run_reproduction, sleep_until, start_thread
from harness.streams import count_downlink_bytes, queue_downlink


def check_fade_with_backlog(cluster, is_control):
    """A fade of 1 s (not with --control) in the first of two receive-only passes, which together cannot carry the backlog."""
    start_pass(cluster)
    end_pass(cluster)
    with queue_downlink(cluster, 32 << 20):
        origin = plan_contacts(cluster, [("gs-01", 5, 15, 0, 10_000_000), ("gs-01", 20, 30, 0, 10_000_000), LATE_PASS])
        if not is_control:
            cluster.set_radio_conditions([{"station": "gs-01", "spacecraft": "sat-001", "start": format_time(origin + 7), "end": format_time(origin + 8), "loss": 0.9, "burst_frames": 50}])
        sleep_until(origin + 33)
        return count_downlink_bytes(cluster) < 10_000_000, f"two passes of 12.5 MB carried {count_downlink_bytes(cluster)} bytes"


def check_stalled_logins(cluster, is_control):
    """Logins stall in their authentication (--control: in their key exchange), the spacecraft restarts, another login succeeds, and more stall."""
    cluster.start_tunnel("a1")
    listener, accepted, clients = cluster.listen_tcp("sat-001", 22), [], []

    def serve_connection(connection):
        with contextlib.suppress(OSError):
            while connection.recv(4096):
                connection.sendall(b"SSH-2.0-server\r\n")

    def accept_connections():
        while True:
            accepted.append(listener.accept()[0])
            start_thread(serve_connection, accepted[-1])

    def start_login(exchange_count):
        clients.append(cluster.namespaces["a1"].create_socket())
        clients[-1].connect((cluster.payload_addresses["sat-001", "alpha"], 22))
        clients[-1].settimeout(20)
        clients[-1].sendall(bytes(1000))
        for _ in range(exchange_count):
            clients[-1].recv(100)
            clients[-1].sendall(bytes(100))

    start_thread(accept_connections)
    start_pass(cluster)
    for _ in range(7):
        start_login(1 if is_control else 4)
    time.sleep(2)
    restart_node(cluster, "sat-001", signal.SIGTERM)
    start_login(9)
    for _ in range(8):
        start_login(0)
    time.sleep(5)
    return len(accepted) - 1 > 10, f"the server has {len(accepted) - 1} unfinished logins"


CASES = {"fade": check_fade_with_backlog, "logins": check_stalled_logins}


def reproduce_bug(is_control):
    with Cluster() as cluster:
        return CASES[sys.argv[1]](cluster, is_control)


run_reproduction(reproduce_bug)
