"""B3, C14, C32: a datagram whose later fragment is refused gets no ICMP error, and its admitted fragments use up the link.

Datagrams of 8,000 bytes are offered at 4 Mbit/s to a 2 Mbit/s uplink with a full queue. --control sends the same bytes in datagrams of 1,000.
"""
from netcluster import *


def count_packets(receiver, predicate):
    receiver.setblocking(False)
    count = 0
    with contextlib.suppress(BlockingIOError):
        for _ in range(1_000_000):
            count += predicate(receiver.recv(9000))
    return count


def reproduce_bug(is_control):
    with Cluster(station_count=1, queue_limit_bytes=500_000) as cluster:
        cluster.start_tunnel("a1")
        receiver, errors = cluster.namespaces["sat-001"].create_socket(socket.SOCK_DGRAM), cluster.namespaces["a1"].create_socket(socket.SOCK_RAW, socket.IPPROTO_ICMP)
        for endpoint in receiver, errors:
            endpoint.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
        receiver.bind(("0.0.0.0", 9000))
        origin, size = plan_passes(cluster, [(0, 400)]) + 3, 1000 if is_control else 8000
        sender, sent_count = cluster.namespaces["a1"].create_socket(socket.SOCK_DGRAM), 8_000_000 // size
        for index in range(sent_count):
            sleep_until(origin + index * size / 500_000)
            sender.sendto(bytes(size), (cluster.payload_addresses["sat-001", "alpha"], 9000))
        time.sleep(8)
        received_count, refused_count = count_packets(receiver, bool), count_packets(errors, lambda packet: packet[20:22] == bytes([3, 10]))
        silent_count = sent_count - received_count - refused_count
        return silent_count > sent_count // 100, f"of {sent_count} datagrams, {received_count} arrived, {refused_count} got ICMP 3/10, and {silent_count} got neither"


run_reproduction(reproduce_bug)
