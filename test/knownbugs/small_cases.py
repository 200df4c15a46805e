"""Short reproductions. Usage: small_cases.py CASE [--control], where CASE is a key of CASES."""
import json
import sys
from pathlib import Path

from harness.cluster import PASSVPN, Cluster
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


def check_conversion_before_crash(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    """A build passes its trial, writes a checkpoint of a later format (not with --control), and crashes."""
    start_pass(cluster)
    converted, build = Path(cluster.directory, "checkpoint"), Path(cluster.directory, "build")
    converted.write_bytes(bytes.fromhex("5056437f000000000000000046661451"))  # Version 127, position 0 and the CRC-32C.
    conversion = "" if is_control else f"cp {converted} {cluster.directory}/data/sat-001/;"
    build.write_text(f'#!/bin/sh\ncase "$*" in *"--update-step run"*) {conversion} exit 1;; esac\nexec {PASSVPN} "$@"\n')
    _, output, errors = cluster.run_command("operator", "fleet", "spacecraft", "update", "sat-001", "--executable", build, "--json")
    require_result(output, errors)
    _, output, _ = cluster.run_command("operator", "job", "show", json.loads(output)["job_id"], "--wait", "--json", timeout_s=30)
    require_result(is_control or Path(cluster.directory, "data/sat-001/checkpoint").exists(), "the build did not run")
    is_rolled_back = b"rolled_back" in output
    return not is_rolled_back, "the update was rolled back" if is_rolled_back else "the spacecraft has not answered for 30 s"


CASES = {"update": check_conversion_before_crash, "L23": check_staged_cancellation}


def reproduce_bug(is_control):
    with Cluster() as cluster:
        return CASES[sys.argv[1]](cluster, is_control)


run_reproduction(reproduce_bug)
