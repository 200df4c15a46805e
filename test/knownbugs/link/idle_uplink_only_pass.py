"""After a gateway restart in the gap, an idle uplink-only pass at 9.6 kbit/s delivers no command that is saved after its first minute.

--control leaves out the restart.
"""
import signal

from linkcluster import Cluster, SetupError, build_request, run_script


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", 0, 3, 2_000_000, 50_000_000), ("gs-01", "sat-001", 15, 150, 9600, 0)]) as cluster:
        cluster.sleep_until(5)
        if not is_control:
            cluster.kill_node("gateway-1", signal.SIGTERM)  # It is the preferred leader of the shard of sat-001.
            cluster.start_node("gateway-1")
        send_seconds = (20, 60, 85, 108, 131)
        for second in send_seconds:
            cluster.sleep_until(second)
            cluster.send_stream(build_request(second, 100))
        cluster.sleep_until(152)
        if cluster.sink.count_bytes(20) == 0:
            raise SetupError("the first command was not delivered")
        missing = [second for second in send_seconds if cluster.sink.count_bytes(second) == 0]
        return bool(missing), f"of the commands saved at seconds {send_seconds}, these were not delivered: {missing}"


run_script(check_promise)
