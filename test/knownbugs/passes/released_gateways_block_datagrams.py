"""Beside gateways of 73b1aa6, the waiting datagrams of a restarted spacecraft block a new one. --control upgrades the gateways.

Their executable is $PASSVPN_OLD, or is built from the Git history.
"""
from mixedcluster import *


def check_datagrams():
    with create_cluster(station_count=1, has_counter=False) as cluster:
        cluster.start_tunnel("a1")
        receiver, sender = (cluster.namespaces[name].create_socket(socket.SOCK_DGRAM) for name in ("a1", "sat-001"))
        receiver.bind(("0.0.0.0", 9000))
        start_pass(cluster)
        end_pass(cluster)
        for index in range(20):
            sender.sendto(b"telemetry %d" % index, (cluster.get_device_address("a1"), 9000))
        time.sleep(2)
        restart_node(cluster, "sat-001", signal.SIGTERM)
        start_pass(cluster)
        time.sleep(3)
        sender.sendto(b"new", (cluster.get_device_address("a1"), 9000))
        time.sleep(5)
        arrived_count = len(read_packets(receiver))
        event_count = sum(event["count"] for event in cluster.list_events("a1") if event["kind"] == "outcome_unknown")
        return arrived_count == 0, f"{arrived_count} of 21 datagrams arrived, and {event_count} have an outcome_unknown event"


def reproduce_bug(is_control):
    with tempfile.TemporaryDirectory() as directory:
        if not is_control:
            os.environ.update(OLD_ROLES="gateway", PASSVPN_OLD=os.environ.get("PASSVPN_OLD") or build_release(directory))
        return check_datagrams()


run_reproduction(reproduce_bug)
