"""A spacecraft without a counter discards its waiting datagrams if its disk delays the last commit of a SIGTERM beyond 4 s.

strace delays each fsync by 8 s, while the spacecraft has no clock and so saves its uptime. --control does not slow the disk. Requires strace.
"""
from netcluster import *
from slowdisk import delay_fsync


def reproduce_bug(is_control):
    with Cluster(gateway_count=1, station_count=1, shard_count=1, has_counter=False) as cluster:
        cluster.start_tunnel("a1")
        receiver, sender = listen_udp(cluster, "a1", 9000), listen_udp(cluster, "sat-001", 9000)
        start_pass(cluster)
        time.sleep(1)
        end_pass(cluster)
        restart_node(cluster, "sat-001", signal.SIGTERM)
        time.sleep(1)
        for index in range(20):
            sender.sendto(b"telemetry %d" % index, (cluster.get_device_address("a1"), 9000))
        time.sleep(1)
        if not is_control:
            delay_fsync(cluster, "sat-001", 8)
        time.sleep(1.5)
        restart_node(cluster, "sat-001", signal.SIGTERM)
        start_pass(cluster)
        time.sleep(6)
        arrived_count = len(read_packets(receiver))
        event_count = sum(event["count"] for event in cluster.list_events("a1") if event["kind"] == "outcome_unknown")
        return arrived_count != 20, f"{arrived_count} of 20 datagrams arrived, and {event_count} have an outcome_unknown event"


run_reproduction(reproduce_bug)
