"""A contact that is moved, with its ID, from a cut-off station to another carries a fifth of its uplink volume.

The pass has 40 s at 2 Mbit/s (9.7 MB), and 6 MB wait. --control gives the moved contact a new ID.
"""
from linkcluster import Cluster, build_request, run_script


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", 0, 3, 2_000_000, 50_000_000), ("gs-02", "sat-001", 500, 600, 2_000_000, 50_000_000)]) as cluster:
        cluster.sleep_until(4)
        cluster.apply_plan([("gs-01", "sat-001", 18, 58, 2_000_000, 50_000_000, "booking-1")], "--merge")
        stream_id = cluster.send_stream(build_request(1, 6_000_000))
        cluster.sleep_until(10)
        cluster.partition_node("gs-01")
        cluster.apply_plan([("gs-02", "sat-001", 18, 58, 2_000_000, 50_000_000, "booking-2" if is_control else "booking-1")])
        cluster.sleep_until(60)
        state = cluster.get_stream(stream_id)["state"]
        return state != "delivered", f"after the pass, the stream is {state}, and the payload has {cluster.sink.count_bytes(1)} of 6000000 bytes"


run_script(check_promise)
