"""Consecutive passes without a downlink all transmit the same bytes, so nothing beyond the first pass's volume is delivered.

Three passes of 10 s at 2 Mbit/s (7.3 MB) are planned, and two streams of 1.5 MB wait. --control gives the passes a downlink.
"""
from linkcluster import Cluster, build_request, run_script


def check_promise(is_control):
    contacts = [("gs-01", "sat-001", 0, 3, 2_000_000, 50_000_000), ("gs-01", "sat-001", 300, 330, 2_000_000, 50_000_000)]
    contacts += [("gs-02", "sat-001", start, start + 10, 2_000_000, 50_000_000 if is_control else 0) for start in (12, 32, 52)]
    with Cluster(contacts) as cluster:
        cluster.sleep_until(5)
        stream_ids = [cluster.send_stream(build_request(tag, 1_500_000)) for tag in (1, 2)]
        estimate = cluster.parse_time(cluster.get_stream(stream_ids[1])["estimated_delivery"])
        byte_counts = []
        for second in (24, 44, 64):
            cluster.sleep_until(second)
            byte_counts.append(cluster.sink.count_bytes())
        return byte_counts[-1] < 3_000_000, f"bytes at the payload after each pass: {byte_counts} of 3000000; delivery was estimated for second {estimate:.0f}"


run_script(check_promise)
