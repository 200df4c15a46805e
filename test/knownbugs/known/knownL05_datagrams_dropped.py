"""B5, C31: datagrams that waited for a pass are neither delivered nor reported.

Default: a payload's datagrams land while their device is offline; it connects 5 s later. --control connects it first.
--removed: an engineer's datagrams wait for a payload that is then removed. --control does not remove it.
"""
from netcluster import *


def reproduce_bug(is_control):
    is_removed = "--removed" in sys.argv
    with Cluster(station_count=1) as cluster:
        source, destination, address = ("a1", "sat-001", cluster.payload_addresses["sat-001", "alpha"]) if is_removed else ("sat-001", "a1", cluster.get_device_address("a1"))
        sender, receiver = (cluster.namespaces[name].create_socket(socket.SOCK_DGRAM) for name in (source, destination))
        receiver.bind(("0.0.0.0", 9000))
        icmp = cluster.namespaces[source].create_socket(socket.SOCK_RAW, socket.IPPROTO_ICMP)
        start_pass(cluster)
        if is_removed or is_control:
            cluster.start_tunnel("a1")
        end_pass(cluster)
        for index in range(20):
            sender.sendto(b"datagram %d" % index, (address, 9000))
        time.sleep(2)
        if is_removed and not is_control:
            run_json_command(cluster, "fleet", "payload", "remove", "alpha.sat-001", account="operator")
        sleep_until(plan_passes(cluster, [(0, 3000)]) + 6)
        if not is_removed and not is_control:
            cluster.start_tunnel("a1")
        time.sleep(15)
        arrived_count, icmp_count = len(read_packets(receiver)), sum(packet[20] in (3, 11) for packet in read_packets(icmp))
        event_count = sum(event["count"] for event in cluster.list_events("a1") if event.get("is_datagram"))
        return arrived_count + max(icmp_count, event_count) < 20, f"of 20 queued datagrams, {arrived_count} arrived, {icmp_count} got an ICMP error, and {event_count} an event"


run_reproduction(reproduce_bug)
