"""On a single gateway, an unreadable payload keeps an intact later stream from being delivered in its pass.

strace fails each read of the first segment, which holds the first command, with EIO. --control injects no error. Requires strace.
"""
import pathlib
import signal
import subprocess
import time

from harness.cluster import Cluster, restart_node
from harness.network import RecordingServer
from harness.passes import plan_passes
from harness.script import require_result, run_reproduction, wait_until
from harness.streams import get_stream, send_stream


def reproduce_bug(is_control):
    with Cluster(gateway_count=1, station_count=1, spacecraft_count=2) as cluster:
        _server = RecordingServer(cluster, "sat-001", 9000)
        cluster.apply_plan([("gs-01", "sat-002", time.time() + 6200, time.time() + 7200, 20_000_000, 50_000_000)])
        first_id = send_stream(cluster, b"first")
        send_stream(cluster, bytes(80 << 20), target="sat-002")
        second_id = send_stream(cluster, b"second")
        restart_node(cluster, "gateway-1", signal.SIGTERM)
        require_result(wait_until(lambda: cluster.call_api("a1", "GET", "streams/" + first_id)[0] == 200, 30), "the gateway did not restart")
        if not is_control:
            tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO",
                                       "-P", cluster.directory + "/data/gateway-1/0000000001.log", "-p", str(cluster.processes["gateway-1"].pid)])
            cluster.clients.append(tracer)
            time.sleep(2)
            require_result(tracer.poll() is None, "strace exited")
        plan_passes(cluster, [(3, 300)])
        is_delivered = wait_until(lambda: get_stream(cluster, second_id)["state"] == "delivered", 30)
        require_result(is_control or "cannot read a payload" in pathlib.Path(cluster.directory, "logs/gateway-1.log").read_text(), "no read failed")
        return not is_delivered, f"the states of the two commands are {[get_stream(cluster, stream_id)['state'] for stream_id in (first_id, second_id)]}"


run_reproduction(reproduce_bug)
