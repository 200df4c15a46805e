"""C27: after a station crash, a staged stream slips from its estimated pass to a later one without a `delayed` event.

--control sends with --no-staging.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        origin = plan_passes(cluster, [(0, 4), (15, 35), (70, 400)])
        sleep_until(origin + 6)
        saved = run_json_command(cluster, "send", "sat-001:9000", *["--no-staging"] * is_control, data=b"take image\n")
        sleep_until(origin + 10)
        cluster.stop_node("gs-01")
        sleep_until(origin + 40)
        cluster.start_node("gs-01")
        sleep_until(origin + 74)
        estimate_s, arrival_s = parse_time(saved["estimated_delivery"]) - origin, server.connections[0]["accepted_at"] - origin
        kinds = [event["kind"] for event in cluster.list_events("a1")]
        return estimate_s < 35 < arrival_s and "delayed" not in kinds, f"estimated at {estimate_s:.1f} s, in the pass that ends at 35 s; delivered at {arrival_s:.1f} s; events {kinds}"


run_reproduction(reproduce_bug)
