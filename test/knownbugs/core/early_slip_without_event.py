"""C27: a stream that slips to a later pass within 5 s of its save gets no `delayed` event. --control changes the plan after 7 s."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        plan_passes(cluster, [(600, 900), (6000, 6300)])
        time.sleep(3)
        run_json_command(cluster, "send", "sat-001:7", data=b"first")
        time.sleep(1.5)
        stream = run_json_command(cluster, "send", "sat-001:7", data=b"second")
        time.sleep(7 if is_control else 1)
        plan_passes(cluster, [(6000, 6300)])
        time.sleep(15)
        slip_s = parse_time(get_stream(cluster, stream["stream_id"])["estimated_delivery"]) - parse_time(stream["estimated_delivery"])
        delayed = [event["stream_id"] for event in cluster.list_events("a1") if event["kind"] == "delayed"]
        return stream["stream_id"] not in delayed, f"{stream['stream_id']} slipped by {slip_s:.0f} s; `delayed` events: {delayed}"


run_reproduction(reproduce_bug)
