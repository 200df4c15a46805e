"""P5: while a shard has no leader, a gateway delivers a payload's overdue bytes if later ones are not yet overdue.

The device is unreachable until the first of two writes is overdue. --control omits the second write.
"""
from netcluster import *

LIFETIME_S = 20
OVERDUE_AGE_S = LIFETIME_S + 4  # Merging can add 2 s, and the spacecraft's time 1 s.
PORT_RULES = [{"port": 8000, "priority": "normal", "lifetime_ns": LIFETIME_S * 10**9}]


def reproduce_bug(is_control):
    with Cluster(station_count=1, payload_port_rules=PORT_RULES) as cluster:
        cluster.start_tunnel("a1")
        server = RecordingServer(cluster, "a1", 8000)
        start_pass(cluster)
        sender = cluster.namespaces["sat-001"].create_socket()
        sender.connect((cluster.get_device_address("a1"), 8000))
        sender.sendall(b"0")
        require_result(wait_until(lambda: server.connections and server.connections[0]["data"], 20), "the first byte did not arrive in 20 s")
        time.sleep(1)
        accept_packets = cluster.drop_packets("a1", "tcp dport 8000")
        sender.sendall(b"1" * 3000)
        sent_at = time.time()
        sleep_until(sent_at + LIFETIME_S - 6)
        if not is_control:
            sender.sendall(b"2" * 3000)
        sleep_until(sent_at + LIFETIME_S - 3)
        cluster.partition_node("gateway-1", ["gateway-2", "gateway-3"])
        cluster.partition_node("gateway-2", ["gateway-3"])
        sleep_until(sent_at + OVERDUE_AGE_S)
        accept_packets()
        datagram_socket = cluster.namespaces["a1"].create_socket(socket.SOCK_DGRAM)

        def poll_overdue_bytes():
            # A gateway without a quorum answers only an active device.
            datagram_socket.sendto(b"x", (cluster.payload_addresses["sat-001", "alpha"], 9001))
            return server.connections[0]["data"].count(b"1")

        overdue_bytes = wait_until(poll_overdue_bytes, 10)
        return overdue_bytes > 0, f"the device has {overdue_bytes} bytes with a lifetime of {LIFETIME_S} s, at an age of {time.time() - sent_at:.1f} s"


run_reproduction(reproduce_bug)
