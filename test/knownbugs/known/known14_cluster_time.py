"""C1, C46, C25: cluster time after a restart of all running gateways.

Default: gateway-3 is dead and demoted, gateway-2's wall clock is 0.5 s wrong, and the two running gateways restart. They must resume.
--step: all three restart, two of them with clocks 4 days ahead. A stream with a lifetime of 72 hours must not expire. --control has right clocks.
"""
from netcluster import *


def reproduce_bug(is_control):
    is_step = "--step" in sys.argv
    with Cluster(station_count=1) as cluster:
        stream_id = send_stream(cluster, b"command")
        running = cluster.gateways[:3 if is_step else 2]
        if not is_step:
            cluster.stop_node("gateway-3")
            time.sleep(10)
        for name in running[1:]:
            edit_config(cluster, name, lambda config: config["simulation"].update(wall_clock_offset_ns=0 if is_control else 4 * 86400 * 10**9 if is_step else 500_000_000))
        for name in running:
            cluster.stop_node(name)
        for name in running:
            cluster.start_node(name)
        start_time = time.time()
        is_serving = wait_until(lambda: cluster.call_api("a1", "POST", "streams", {"target": "sat-001", "port": 7})[0] == 200, 90, 1)
        if is_step:
            time.sleep(5)
            state = get_stream(cluster, stream_id)["state"] if is_serving else "not served"
            return state == "expired", f"{time.time() - start_time:.0f} s after the restart, the stream is {state}"
        return not is_serving, f"serving {time.time() - start_time:.0f} s after the restart: {bool(is_serving)}; status: {list_problems(cluster)}"


run_reproduction(reproduce_bug)
