"""Without any frame loss, a handover between receive-only contacts stops the downlink until the next two-way pass.

By default, one station has two adjacent contacts with different IDs, at 20 Mbit/s. --control gives them one ID.
With --overlap, two stations at 1 Mbit/s overlap for 5 s. --control then gives the whole interval to one station.
"""
import sys

from linkcluster import Cluster, SetupError, build_request, run_script


def check_promise(is_control):
    if "--overlap" in sys.argv:
        rate_bps = 1_000_000
        rows = [("gs-01", "sat-001", 10, 45, 0, rate_bps)] if is_control else [("gs-01", "sat-001", 10, 19, 0, rate_bps), ("gs-02", "sat-001", 14, 45, 0, rate_bps)]
    else:
        rate_bps = 20_000_000
        rows = [("gs-01", "sat-001", 10, 19, 0, rate_bps, "booking-1"), ("gs-01", "sat-001", 19, 45, 0, rate_bps, "booking-1" if is_control else "booking-2")]
    with Cluster([("gs-02", "sat-001", 0, 4, 2_000_000, 100_000), ("gs-01", "sat-001", 500, 600, 2_000_000, 100_000)]) as cluster:
        stream_id = cluster.send_stream(build_request(1, 16, 4 * rate_bps))
        cluster.apply_plan(rows, "--merge")
        cluster.sleep_until(22)
        bytes_before = cluster.get_stream(stream_id).get("reply_saved_bytes", 0)
        if bytes_before < rate_bps // 2:
            raise SetupError(f"the first receive-only contact carried {bytes_before} bytes")
        cluster.sleep_until(47)
        carried_bytes = cluster.get_stream(stream_id)["reply_saved_bytes"] - bytes_before
        return carried_bytes < rate_bps // 2, f"the last 23 s at {rate_bps} bit/s carried {carried_bytes} of {4 * rate_bps - bytes_before} waiting bytes"


run_script(check_promise)
