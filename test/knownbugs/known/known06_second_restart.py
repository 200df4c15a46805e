"""With one gateway away, a restart of a second one stops the cluster, although two of three run on intact disks.

Default: gateway-3 is cut off, as by a power loss, and gateway-2 crashes and restarts 10 s later.
--stopped: gateway-3 gets SIGTERM instead. --returning: gateway-3 crashes, and gateway-2 crashes for good just as gateway-3 returns.
--control leaves 60 s between the two faults.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        start_pass(cluster)
        if "--returning" in sys.argv:
            restart_node(cluster, "gateway-3", downtime_s=8)
            time.sleep(60 if is_control else 0)
            cluster.stop_node("gateway-2")
        else:
            if "--stopped" in sys.argv:
                cluster.stop_node("gateway-3", signal.SIGTERM)
            else:
                cluster.namespaces["gateway-3"].run_shell("ip link set eth0 down")
            time.sleep(60 if is_control else 10)
            send_stream(cluster, b"before", port=8999)
            restart_node(cluster, "gateway-2")
        start_time, replies = time.time(), []

        def open_stream():
            replies.append(cluster.call_api("a1", "POST", "streams", {"target": "sat-001", "port": 8999}, timeout_s=35))
            return replies[-1][0] == 200

        if wait_until(open_stream, 100, 1):
            return False, f"an open succeeded {time.time() - start_time:.1f} s after the second fault"
        return True, f"with two gateways running, all {len(replies)} opens in {time.time() - start_time:.0f} s failed, the last with {replies[-1][0]}; status: {list_problems(cluster)}"


run_reproduction(reproduce_bug)
