"""C26: the finished streams of a removed spacecraft can no longer be listed or shown. --control removes only its payload."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1, spacecraft_count=2) as cluster:
        RecordingServer(cluster, "sat-001", 7000)
        origin = plan_passes(cluster, [(0, 6)])
        stream_id = run_json_command(cluster, "send", "sat-001:7000", "--wait", data=b"command")["stream_id"]
        sleep_until(origin + 8)
        require_command(cluster, "operator", "fleet", *(("payload", "remove", "alpha.sat-001") if is_control else ("spacecraft", "remove", "sat-001")))
        time.sleep(2)
        listed_ids = [stream["stream_id"] for stream in require_api(cluster, "a1", "GET", "streams")["streams"]]
        status, stream = cluster.call_api("a1", "GET", "streams/" + stream_id)
        return stream_id not in listed_ids or status != 200, f"the listing has {listed_ids}; GET streams/{stream_id} returns {status} {stream.get('state') or stream}"


run_reproduction(reproduce_bug)
