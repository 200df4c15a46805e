"""A spacecraft without a clock saves a payload's bytes with a lifetime of 15 s, is down for 35 s, and still delivers them. --control stays up meanwhile."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1, payload_port_rules=[{"port": 9000, "lifetime_ns": 15 * 10**9}]) as cluster:
        cluster.start_tunnel("a1")
        server = RecordingServer(cluster, "a1", 9000)
        start_pass(cluster)
        end_pass(cluster)
        restart_node(cluster, "sat-001", signal.SIGTERM)
        time.sleep(2)
        connection = cluster.namespaces["sat-001"].create_socket()
        connection.bind(("0.0.0.0", 9000))
        connection.connect((cluster.get_device_address("a1"), 9000))
        connection.sendall(b"position fix\n")
        connection.shutdown(socket.SHUT_WR)
        sent_at = time.time()
        time.sleep(1)
        if not is_control:
            cluster.stop_node("sat-001", signal.SIGTERM)
        time.sleep(35)
        if not is_control:
            cluster.start_node("sat-001")
        start_pass(cluster)
        entry = wait_until(lambda: next((entry for entry in server.connections if entry["data"]), None), 10)
        return bool(entry), f"bytes with a lifetime of 15 s arrived after {entry['accepted_at'] - sent_at:.0f} s" if entry else "the expired bytes did not arrive"


run_reproduction(reproduce_bug)
