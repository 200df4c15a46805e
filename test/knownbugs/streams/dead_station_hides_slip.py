"""C27: a stream that is staged at a station that dies for good slips to the next pass without a `delayed` event. --control restarts the station."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=2) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        origin = time.time()
        cluster.apply_plan([(station, "sat-001", origin + start, origin + end, 2_000_000, 50_000_000) for station, start, end in (("gs-01", 12, 18), ("gs-02", 45, 100))])
        stream_id = send_stream(cluster, b"command")
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] == "active", 8), "the stream was not staged")
        require_result(parse_time(get_stream(cluster, stream_id)["estimated_delivery"]) < origin + 18, "the estimate is not in the first pass")
        time.sleep(2)
        cluster.stop_node("gs-01")
        sleep_until(origin + 20)
        if is_control:
            cluster.start_node("gs-01")
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] == "delivered", 50), "the stream was not delivered")
        kinds = [event["kind"] for event in cluster.list_events("a1") if event.get("stream_id") == stream_id]
        return "delayed" not in kinds, f"the stream arrived after {server.connections[0]['accepted_at'] - origin:.0f} s, with the events {kinds}"


run_reproduction(reproduce_bug)
