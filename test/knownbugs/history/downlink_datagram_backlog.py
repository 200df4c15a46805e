"""B5: a gateway drops part of a payload's datagram backlog at AOS, without a fault, an event or an ICMP error.

The payload sends 16,000 small datagrams in a gap, below the limit of 16,384, to a connected device. --control sends 4,000.
The loss depends on the duration of one lookup between gateways, so up to 12 passes are tried.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.start_tunnel("a1")
        receiver = cluster.namespaces["a1"].create_socket(socket.SOCK_DGRAM)
        receiver.setsockopt(socket.SOL_SOCKET, 33, 256 << 20)  # SO_RCVBUFFORCE
        receiver.bind(("0.0.0.0", 9000))
        receiver.setblocking(False)
        sender, sent_count, received_counts = cluster.namespaces["sat-001"].create_socket(socket.SOCK_DGRAM), 4000 if is_control else 16000, []
        origin = plan_passes(cluster, [(20 * index, 20 * index + 6) for index in range(13)] + [(500, 600)])
        for gap_start in [origin + 7 + 20 * index for index in range(3 if is_control else 12)]:
            for index in range(sent_count):
                sleep_until(gap_start + 10 * index / sent_count)
                sender.sendto(b"temperature %8d" % index, (cluster.get_device_address("a1"), 9000))
            sleep_until(gap_start + 19.5)
            received_counts.append(0)
            with contextlib.suppress(BlockingIOError):
                while receiver.recv(100):
                    received_counts[-1] += 1
            if received_counts[-1] < sent_count:
                break
        dropped_count = sum(int(float(line.split()[1])) for gateway in cluster.gateways for line in cluster.call_api("operator", "GET", "/metrics", gateway=gateway)[1].decode().splitlines()
                            if line.startswith("passvpn_shard_undeliverable_notices_total"))
        return dropped_count and min(received_counts) < sent_count, (f"{received_counts} of {sent_count} arrived in successive passes; undeliverable_notices is {dropped_count}; "
                                                                     f"{len(cluster.list_events('a1'))} events")


run_reproduction(reproduce_bug)
