"""C23: a spacecraft that keeps restarting in a gap trickles an upload after its deadline, although it has almost no downtime.

--control has only the first restart.
"""
from netcluster import *

LIFETIME_S = 20


def reproduce_bug(is_control):
    with Cluster(station_count=1, spacecraft_settings={"trickle_interval_ms": 1000}) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        send_stream(cluster, bytes(2_000_000), lifetime_s=LIFETIME_S)
        deadline = time.time() + LIFETIME_S
        require_result(wait_until(lambda: server.connections and len(server.connections[0]["data"]) > 200_000, 10), "the upload did not start in 10 s")
        end_pass(cluster)
        restart_node(cluster, "sat-001", signal.SIGTERM)
        while time.time() < deadline + 10:
            time.sleep(7)
            if not is_control:
                restart_node(cluster, "sat-001", signal.SIGTERM)
        byte_count, overdue_s = len(server.connections[0]["data"]), time.time() - deadline
        time.sleep(4)
        late_count = len(server.connections[0]["data"]) - byte_count
        return late_count > 0, f"{late_count} bytes arrived over {overdue_s:.0f} s after their deadline"


run_reproduction(reproduce_bug)
