"""After the procedure in docs/plan.md for a cluster that started with wrong clocks, no pass carries anything.

The gateways start with clocks that are 1 h ahead, and one pass takes place. The clocks are corrected, and all gateways are stopped and started.
A command then waits through two planned passes. --restart-station also restarts the station, which leaves only the spacecraft's clock wrong.
--control does the same restarts with an offset of 0.
"""
import signal
import sys

from linkcluster import Cluster, SetupError, build_request, run_script


def restart_gateways(cluster, offset_s):
    names = [name for name in cluster.nodes if name.startswith("gateway")]
    for name in names:
        cluster.kill_node(name, signal.SIGTERM)
    for name in names:
        cluster.start_node(name, simulation={"control_socket": cluster.nodes[name]["control_socket"], "wall_clock_offset_ns": offset_s * 10**9})


def check_promise(is_control):
    offset_s = 0 if is_control else 3600
    contacts = [("gs-01", "sat-001", start, end, 2_000_000, 50_000_000) for start, end in sorted([(offset_s + 25, offset_s + 30), (65, 80), (90, 105)])]
    with Cluster(contacts) as cluster:
        restart_gateways(cluster, offset_s)
        cluster.sleep_until(22)
        cluster.send_stream(build_request(1, 100))
        cluster.sleep_until(31)
        if cluster.sink.count_bytes(1) != 100:
            raise SetupError("the first pass did not deliver its command")
        restart_gateways(cluster, 0)
        if "--restart-station" in sys.argv:
            cluster.restart_node("gs-01")
        cluster.sleep_until(58)
        stream_id = cluster.send_stream(build_request(2, 100))
        if abs(cluster.parse_time(cluster.get_stream(stream_id)["opened_at"]) - cluster.get_time()) > 5 or cluster.get_time() > 64:
            raise SetupError("the gateways did not have the correct time by second 64")
        for second in (72, 97):
            cluster.sleep_until(second)
            cluster.log_message(cluster.run_command("route", "list")[1])
        cluster.log_message(cluster.run_command("status")[1].split("\n\n")[0])
        cluster.sleep_until(106)
        return cluster.sink.count_bytes(2) == 0, f"after two planned passes, the command is {cluster.get_stream(stream_id)['state']}, and the payload has {cluster.sink.count_bytes(2)} of 100 bytes"


run_script(check_promise)
