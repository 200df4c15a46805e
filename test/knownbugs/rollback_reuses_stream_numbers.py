"""A single gateway returns on a copy of its disk, and gives new streams the numbers of those that the copy lacks.

Neither the registry nor the plan has changed since the copy. One earlier stream is finished, and one is open. --control restarts on the current disk.
"""
import shutil
import signal
import time

from harness.cluster import Cluster
from harness.network import RecordingServer, count_received_bytes
from harness.passes import plan_passes
from harness.script import require_result, run_reproduction, wait_until
from harness.streams import get_stream, send_stream


def restart_gateway(cluster, change_disk):
    cluster.stop_node("gateway-1", signal.SIGKILL)
    change_disk()
    cluster.start_node("gateway-1")
    require_result(wait_until(lambda: cluster.call_api("a1", "GET", "streams")[0] == 200, 30), "the gateway does not serve after 30 s")


def reproduce_bug(is_control):
    with Cluster(gateway_count=1, station_count=1) as cluster:
        server, disk, copy = RecordingServer(cluster, "sat-001", 9000), cluster.directory + "/data/gateway-1", cluster.directory + "/copy"
        plan_passes(cluster, [(1, 300)])
        send_stream(cluster, b"first")
        require_result(wait_until(lambda: count_received_bytes(server) == 5, 30), "the first stream did not arrive")
        time.sleep(2)
        restart_gateway(cluster, lambda: shutil.copytree(disk, copy, ignore=shutil.ignore_patterns("*.sock")))
        send_stream(cluster, b"old")
        open_id = cluster.call_api("a1", "POST", "streams", {"target": "sat-001", "port": 9000})[1]["stream_id"]
        cluster.call_api("a1", "PUT", f"streams/{open_id}/data?offset=0&final=false", b"OLD-")
        require_result(wait_until(lambda: count_received_bytes(server) == 12, 30), "the streams after the copy did not arrive")
        time.sleep(2)
        restart_gateway(cluster, lambda: is_control or (shutil.rmtree(disk), shutil.move(copy, disk)))
        commands = [b"new-command-1", b"new-command-2"]
        stream_ids = [send_stream(cluster, command) for command in commands]
        has_arrived = wait_until(lambda: set(commands) <= {entry["data"] for entry in server.connections}, 15)
        states = [get_stream(cluster, stream_id)["state"] for stream_id in stream_ids]
        return not has_arrived, f"the new streams are {states}, and the payload has {[(entry['data'], entry['end']) for entry in server.connections]}"


run_reproduction(reproduce_bug)
