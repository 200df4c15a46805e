"""P4: datagrams that a slow disk has not yet saved at a SIGTERM are lost without an event.

strace delays each fsync by 2.5 s. --control does not slow the disk. Requires strace.
"""
from netcluster import *
from slowdisk import delay_fsync


def reproduce_bug(is_control):
    with Cluster(gateway_count=1, station_count=1, shard_count=1, has_counter=True) as cluster:
        cluster.start_tunnel("a1")
        receiver, sender = listen_udp(cluster, "a1", 9000), listen_udp(cluster, "sat-001", 9000)
        start_pass(cluster)
        time.sleep(1)
        end_pass(cluster)
        if not is_control:
            delay_fsync(cluster, "sat-001", 2.5)
        for index in range(20):
            sender.sendto(b"telemetry %d" % index, (cluster.get_device_address("a1"), 9000))
        time.sleep(1)
        restart_node(cluster, "sat-001", signal.SIGTERM)
        start_pass(cluster)
        time.sleep(6)
        arrived_count = len(read_packets(receiver))
        event_count = sum(event["count"] for event in cluster.list_events("a1") if not event.get("stream_id"))
        return arrived_count + event_count < 20, f"{arrived_count} of 20 datagrams arrived, and {event_count} have an event"


run_reproduction(reproduce_bug)
