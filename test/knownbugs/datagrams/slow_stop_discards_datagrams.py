"""B5: a spacecraft without a counter discards its waiting datagrams if its disk delays the last commit of a SIGTERM beyond 4 s.

strace delays each fsync by 8 s, while the spacecraft has no clock and so saves its uptime. --control does not slow the disk. Requires strace.
"""
from netcluster import *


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
            tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=8000000",
                                       "-p", str(cluster.processes["sat-001"].pid)])
            cluster.clients.append(tracer)
        time.sleep(2.5)
        require_result(is_control or tracer.poll() is None, "strace exited")
        restart_node(cluster, "sat-001", signal.SIGTERM)
        start_pass(cluster)
        time.sleep(6)
        arrived_count = len(read_packets(receiver))
        event_count = sum(event["count"] for event in cluster.list_events("a1") if event["kind"] == "outcome_unknown")
        return arrived_count != 20, f"{arrived_count} of 20 datagrams arrived, and {event_count} have an outcome_unknown event"


run_reproduction(reproduce_bug)
