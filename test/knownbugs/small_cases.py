"""Short reproductions. Usage: small_cases.py CASE [--control], where CASE is a key of CASES."""
import sys

from harness.cluster import Cluster
from harness.network import RecordingServer
from harness.passes import plan_passes, start_pass
from harness.script import require_result, run_reproduction, sleep_until
from harness.streams import send_stream


def check_staged_cancellation(cluster, is_control):
    """A staged command's device is revoked 3 s before AOS, while the station is cut off (not with --control)."""
    server = RecordingServer(cluster, "sat-001", 9000)
    start_pass(cluster)
    origin = plan_passes(cluster, [(12, 30), (3000, 3600)])
    sleep_until(origin + 3)
    send_stream(cluster, b"fire thruster")
    sleep_until(origin + 6)
    if not is_control:
        cluster.partition_node("gs-01", cluster.gateways)
    sleep_until(origin + 9)
    device_id = cluster.call_api("operator", "GET", "fleet")[1]["devices"][0]["id"]
    require_result(cluster.call_api("operator", "DELETE", f"fleet/devices/{device_id}")[0] == 200, "the revocation failed")
    sleep_until(origin + 20)
    return bool(server.connections), f"the revoked device's command ran {len(server.connections)} times"


CASES = {"L23": check_staged_cancellation}


def reproduce_bug(is_control):
    with Cluster() as cluster:
        return CASES[sys.argv[1]](cluster, is_control)


run_reproduction(reproduce_bug)
