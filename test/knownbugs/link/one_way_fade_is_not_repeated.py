"""B5, C23: after a fade that keeps the lock, an uplink-only station repeats nothing, although it is idle for the rest of its pass.

--control has no fade.
"""
from netcluster import *

UPLOAD_BYTES = 1_000_000


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        origin = time.time() + 5
        cluster.apply_plan([("gs-01", "sat-001", origin, origin + 25, 2_000_000, 0), ("gs-01", "sat-001", origin + 3000, origin + 3600, 2_000_000, 50_000_000)])
        if not is_control:
            cluster.set_radio_conditions([{"station": "gs-01", "spacecraft": "sat-001", "start": format_time(origin + 2), "end": format_time(origin + 10), "loss": 0.9999}])
        send_stream(cluster, os.urandom(UPLOAD_BYTES), expected_bytes=UPLOAD_BYTES, lifetime_s=600)
        wait_until(lambda: any(entry["end"] == "fin" for entry in server.connections), origin + 27 - time.time())
        byte_count = sum(len(entry["data"]) for entry in server.connections)
        return byte_count < UPLOAD_BYTES, f"the payload has {byte_count} of {UPLOAD_BYTES} bytes"


run_reproduction(reproduce_bug)
