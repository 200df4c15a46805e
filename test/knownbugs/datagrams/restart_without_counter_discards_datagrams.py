"""B5: a crash of a spacecraft without a counter discards the datagrams that wait on board. --control has no restart."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1, has_counter=False) as cluster:
        cluster.start_tunnel("a1")
        receiver, sender = (cluster.namespaces[name].create_socket(socket.SOCK_DGRAM) for name in ("a1", "sat-001"))
        receiver.bind(("0.0.0.0", 9000))
        start_pass(cluster)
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
