"""An uplink-only station transmits the same bytes during another station's two-way pass, which halves that pass's uplink.

The two-way pass has 40 s at 2 Mbit/s (9.7 MB), and 7 MB wait. --control gives the second station a downlink.
"""
from linkcluster import Cluster, build_request, run_script


def check_promise(is_control):
    contacts = [("gs-01", "sat-001", start, end, 2_000_000, 50_000_000) for start, end in ((0, 3), (12, 52))]
    with Cluster(contacts + [("gs-02", "sat-001", 14, 52, 2_000_000, 50_000_000 if is_control else 0)]) as cluster:
        cluster.sleep_until(5)
        stream_id = cluster.send_stream(build_request(1, 7_000_000))
        cluster.sleep_until(54)
        state = cluster.get_stream(stream_id)["state"]
        return state != "delivered", f"after the pass, the stream is {state}, and the payload has {cluster.sink.count_bytes(1)} of 7000000 bytes"


run_script(check_promise)
