"""In a pass without a backhaul, a staged command waits on board for an earlier stream that the ground has already reported expired.

The earlier stream is saved at second 5 with a lifetime of 17 s, so it is not staged. The backhaul is cut at second 12, and the pass lasts from second 20 to 50.
--control leaves out the earlier stream.
"""
from linkcluster import Cluster, SetupError, build_request, run_script


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", start, end, 2_000_000, 50_000_000) for start, end in ((0, 3), (20, 50), (500, 540))]) as cluster:
        cluster.sleep_until(5)
        earlier_id = None if is_control else cluster.send_stream(build_request(1, 100), lifetime_s=17)
        stream_id = cluster.send_stream(build_request(2, 100))
        cluster.sleep_until(12)
        if not cluster.get_stream(stream_id).get("spools"):
            raise SetupError("the command was not staged by second 12")
        cluster.partition_node("gs-01")
        cluster.sleep_until(53)
        return cluster.sink.count_bytes(2) == 0, (
            f"after the pass, the payload has {cluster.sink.count_bytes(2)} of 100 staged bytes; the earlier stream is {earlier_id and cluster.get_stream(earlier_id)['state']}")


run_script(check_promise)
