"""C3, C4: a payload's stream that was delivered in a receive-only pass is delivered a second time after a restore.

The backup is taken after the delivery. --control restarts the gateways with their disks instead.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.start_tunnel("a1")
        server, origin, data = RecordingServer(cluster, "a1", 8000), time.time(), b"order 17: bill one image\n"
        cluster.apply_plan([("gs-01", "sat-001", origin + start, origin + end, uplink_bps, 50_000_000)
                            for start, end, uplink_bps in ((0, 5, 2_000_000), (10, 16, 0), (40, 600, 2_000_000))])
        sleep_until(origin + 7)
        send_from_payload(cluster, (cluster.get_device_address("a1"), 8000), data)
        sleep_until(origin + 18)
        require_value([entry["data"] for entry in server.connections] == [data], "the receive-only pass did not deliver the stream")
        events_before = [(event["kind"], event["stream_id"]) for event in cluster.list_events("a1")]
        require_command(cluster, "operator", "cluster", "backup", "backup.json")
        if is_control:
            for name in cluster.gateways:
                cluster.stop_node(name)
            for name in cluster.gateways:
                cluster.start_node(name)
        else:
            restore_backup(cluster, "backup.json")
        wait_for_access(cluster)
        cluster.stop_node("a1", signal.SIGTERM)
        cluster.start_tunnel("a1")
        sleep_until(origin + 40)
        wait_until(lambda: len(server.connections) > 1, 10)
        time.sleep(2)
        RecordingServer(cluster, "sat-001", 7000)
        require_command(cluster, "a1", "send", "sat-001:7000", "--wait", data=b"link check", timeout_s=10)
        received = [(round(entry["accepted_at"] - origin), entry["data"], entry["end"]) for entry in server.connections]
        events_after = [(event["kind"], event.get("stream_id")) for event in cluster.list_events("a1")]
        return sum(entry[1] == data for entry in received) > 1, f"the server got (second, data, end) {received}; events before {events_before}, after {events_after}"


run_reproduction(reproduce_bug)
