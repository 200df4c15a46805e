"""A cancellation does not recall a command from a connected station whose contact was shifted beyond the staging lead, so the command still runs.

The command is staged for a pass at second 115. At second 10 the pass moves 30 s later, at second 12 the command is cancelled, and at second 20 the backhaul is cut.
--control does not move the pass.
"""
from linkcluster import Cluster, SetupError, build_request, run_script


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", start, end, 2_000_000, 50_000_000) for start, end in ((0, 3), (115, 415))]) as cluster:
        cluster.sleep_until(5)
        stream_id = cluster.send_stream(build_request(1, 100))
        cluster.sleep_until(10)
        if not cluster.get_stream(stream_id).get("spools"):
            raise SetupError("the command was not staged by second 10")
        if not is_control:
            cluster.apply_plan([("gs-01", "sat-001", 145, 445, 2_000_000, 50_000_000)], "--merge")
        cluster.sleep_until(12)
        recalls = [spool.get("recall") for spool in cluster.call_api("POST", f"/v1/streams/{stream_id}/cancel")[1].get("spools") or []]
        cluster.sleep_until(20)
        cluster.partition_node("gs-01")
        cluster.sleep_until(150)
        return cluster.sink.count_bytes() > 0, f"the cancellation reported the recalls {recalls}; the payload got {cluster.sink.count_bytes()} of 100 cancelled bytes"


run_script(check_promise)
