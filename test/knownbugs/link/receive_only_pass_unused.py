"""A clear receive-only pass carries nothing, although an earlier pass had a handshake and 10 MB wait on board.

By default, the shard's leader is restarted with SIGTERM in the gap before the pass.
With --overlap, a two-way contact overlaps the pass instead, and its station has no backhaul. --control leaves out the restart or the partition.
"""
import signal
import sys

from linkcluster import Cluster, SetupError, build_request, run_script


def check_promise(is_control):
    has_overlap = "--overlap" in sys.argv
    contacts = [("gs-01", "sat-001", 0, 4, 2_000_000, 100_000), ("gs-02", "sat-001", 25, 40, 0, 50_000_000)] + [("gs-01", "sat-001", 23, 42, 2_000_000, 50_000_000)] * has_overlap
    with Cluster(contacts) as cluster:
        stream_id = cluster.send_stream(build_request(1, 16, 10_000_000))
        cluster.sleep_until(7)
        bytes_before = cluster.get_stream(stream_id).get("reply_saved_bytes", 0)
        if cluster.sink.count_bytes(1) != 16:
            raise SetupError("the first pass did not deliver the request")
        if not is_control and has_overlap:
            cluster.partition_node("gs-01")
        elif not is_control:
            cluster.kill_node("gateway-1", signal.SIGTERM)  # It is the preferred leader of the shard of sat-001.
            cluster.start_node("gateway-1")
        cluster.sleep_until(43)
        carried_bytes = cluster.get_stream(stream_id).get("reply_saved_bytes", 0) - bytes_before
        return carried_bytes < 5_000_000, f"the receive-only pass of 15 s at 50 Mbit/s carried {carried_bytes} of {10_000_000 - bytes_before} waiting bytes"


run_script(check_promise)
