"""Short reproductions. Usage: small_cases.py CASE [--control], where CASE is a key of CASES."""
import glob
import http.server
import os
import sys
import time

from harness.cluster import Cluster
from harness.network import RecordingServer
from harness.passes import plan_passes, start_pass
from harness.script import require_result, run_reproduction, sleep_until, start_thread
from harness.streams import run_json_command, send_stream


def check_bucket_secret(cluster, is_control):
    """A bucket's secret is plain text on the gateways' disks. --control sets no bucket."""
    class StoreHandler(http.server.BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_response_only(200)
            self.end_headers()

    with cluster.core.enter_namespace():
        store = http.server.ThreadingHTTPServer(("192.0.2.1", 9000), StoreHandler, bind_and_activate=False)
    store.socket.bind(("192.0.2.1", 9000))
    store.socket.listen()
    start_thread(store.serve_forever)
    secret = os.urandom(16).hex()
    cluster.environment |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": secret}
    if not is_control:
        run_json_command(cluster, "bucket", "set", "alpha", "s3://imagery/raw", "--endpoint", "http://192.0.2.1:9000", account="operator")
    cluster.run_command("operator", "cluster", "write-config", "gateway-1")
    cluster.run_command("operator", "cluster", "backup", "backup.json")
    time.sleep(2)
    paths = sorted(os.path.relpath(path, cluster.directory) for path in glob.glob(cluster.directory + "/**", recursive=True) if os.path.isfile(path) and secret.encode() in open(path, "rb").read(1 << 24))
    return bool(paths), f"the secret is plain text in {paths}"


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


def check_first_contact(cluster, is_control):
    """The first pass of a spacecraft that the ground has never heard (--control: has heard) has no backhaul."""
    server = RecordingServer(cluster, "sat-001", 9000)
    if is_control:
        start_pass(cluster)
    origin = plan_passes(cluster, [(12, 25), (3000, 3600)])
    sleep_until(origin + 3)
    send_stream(cluster, b"command")
    sleep_until(origin + 9)
    cluster.partition_node("gs-01", cluster.gateways)
    sleep_until(origin + 28)
    return not server.connections, f"the command ran {len(server.connections)} times in that pass"


CASES = {"L21": check_first_contact, "L23": check_staged_cancellation, "48": check_bucket_secret}


def reproduce_bug(is_control):
    with Cluster(gateway_settings={"bucket_networks": ["192.0.2.1/32"]}) as cluster:
        return CASES[sys.argv[1]](cluster, is_control)


run_reproduction(reproduce_bug)
