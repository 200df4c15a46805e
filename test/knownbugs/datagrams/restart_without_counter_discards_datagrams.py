"""A crash of a spacecraft within 10 s of sending a datagram discards those that wait on board.

--control has no restart. With --idle, the spacecraft sends no datagram in the first pass, and the bug does not show.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1, has_counter=False) as cluster:
        cluster.start_tunnel("a1")
        receiver, sender = (cluster.namespaces[name].create_socket(socket.SOCK_DGRAM) for name in ("a1", "sat-001"))
        receiver.bind(("0.0.0.0", 9000))
        start_pass(cluster)
        if "--idle" not in sys.argv:
            sender.sendto(b"live", (cluster.get_device_address("a1"), 9000))
            require_result(wait_until(lambda: read_packets(receiver), 10), "the first datagram did not arrive within 10 s")
        end_pass(cluster)
        for index in range(20):
            sender.sendto(b"telemetry %d" % index, (cluster.get_device_address("a1"), 9000))
        time.sleep(2)
        if not is_control:
            restart_node(cluster, "sat-001")
        start_pass(cluster)
        time.sleep(8)
        arrived_count = len(read_packets(receiver))
        event_count = sum(event["count"] for event in cluster.list_events("a1") if event["kind"] == "outcome_unknown")
        return arrived_count != 20, f"{arrived_count} of 20 datagrams arrived, and {event_count} have an outcome_unknown event"


run_reproduction(reproduce_bug)
