"""old-28: the estimate of a saved stream must name the pass that delivers it. Another customer saves a backlog afterwards (not with --control)."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(engineers={"a1": "alpha", "b1": "beta"}) as cluster:
        server, _ = RecordingServer(cluster, "sat-001", 9000), RecordingServer(cluster, "sat-001", 9001)
        start_pass(cluster)
        origin = plan_passes(cluster, [(15, 35), (60, 90), (3000, 3600)])
        time.sleep(3)
        estimate_s = parse_time(get_stream(cluster, send_stream(cluster, bytes(3 << 20)))["estimated_delivery"]) - origin
        if not is_control:
            send_stream(cluster, bytes(12 << 20), "b1", port=9001)
        arrival_s = require_result(wait_until(lambda: server.connections and server.connections[0].get("ended_at"), 100), "the stream was not delivered") - origin
        return (estimate_s > 50) != (arrival_s > 50), f"passes are at 15 and 60 s; the estimate was {estimate_s:.0f} s, and the stream arrived at {arrival_s:.0f} s"


run_reproduction(reproduce_bug)
