"""Without a counter, a command that is sent after a fade of 3 s in an uplink-only pass waits for the next two-way pass.

--control has no fade. With --short, the command's lifetime ends before the two-way pass, and it is sent at once.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1, has_counter=False) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        origin = time.time() + 2
        cluster.apply_plan([("gs-01", "sat-001", origin, origin + 40, 2_000_000, 0), ("gs-01", "sat-001", origin + 600, origin + 900, 2_000_000, 50_000_000)])
        sleep_until(origin + 3)
        send_stream(cluster, b"before")
        require_result(wait_until(lambda: server.connections, 3), "the first command did not arrive in the uplink-only pass")
        if not is_control:
            cluster.set_radio_conditions([{"station": "gs-01", "spacecraft": "sat-001", "start": format_time(origin + 8), "end": format_time(origin + 11), "loss": 1}])
        sleep_until(origin + 15)
        send_stream(cluster, b"after", **({"lifetime_s": 300} if "--short" in sys.argv else {}))
        has_arrived = bool(wait_until(lambda: any(entry["data"] == b"after" for entry in server.connections), 10))
        return not has_arrived, f"the command arrived within 10 s: {has_arrived}"


run_reproduction(reproduce_bug)
