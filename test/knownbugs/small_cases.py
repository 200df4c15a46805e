"""Short reproductions. Usage: small_cases.py CASE [--control], where CASE is a key of CASES."""
import sys
import time
from pathlib import Path

from harness.cluster import PASSVPN, Cluster, require_command, restart_node
from harness.passes import LATE_PASS, end_pass, plan_contacts, plan_passes, start_pass
from harness.script import require_result, run_reproduction, sleep_until, wait_until
from harness.streams import get_stream, send_stream


def check_downlink_after_rescue(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    """Rescue mode has a two-way pass (not with --control), and ends in a gap. A reply then waits for a receive-only pass."""
    listener, reply = cluster.listen_tcp("sat-001", 9000), bytes(20_000)
    start_pass(cluster)
    build, checkpoint = Path(cluster.directory, "build"), Path(cluster.directory, "data/sat-001/checkpoint")
    build.write_text(f'#!/bin/sh\nexec {PASSVPN} "$@"\n')
    require_command(cluster, "fleet", "spacecraft", "update", "sat-001", "--executable", build, "--wait")
    stream_id = send_stream(cluster, b"request")
    with listener.accept()[0] as connection:
        end_pass(cluster)
        connection.recv(100)
        connection.sendall(reply)
        time.sleep(2)
    checkpoint.write_bytes(bytes.fromhex("5056437f000000000000000046661451"))  # Version 127, position 0 and the CRC-32C.
    restart_node(cluster, "sat-001")
    log = Path(cluster.directory, "logs/sat-001.log")
    require_result(wait_until(lambda: "running in rescue mode" in log.read_text(), 30), "rescue mode has not started")
    if not is_control:
        plan_passes(cluster, [(0, 3000)])
        require_result(wait_until(lambda: b"rescue_mode" in cluster.run_command("operator", "status")[1], 20), "status lacks rescue_mode")
        end_pass(cluster)
    checkpoint.unlink()
    require_result(wait_until(lambda: "rescue mode has ended" in log.read_text(), 60), "rescue mode has not ended")
    sleep_until(plan_contacts(cluster, [("gs-01", 6, 14, 0, 2_000_000), LATE_PASS]) + 17)
    byte_count = get_stream(cluster, stream_id)["reply_saved_bytes"]
    plan_passes(cluster, [(0, 3000)])
    require_result(wait_until(lambda: get_stream(cluster, stream_id)["reply_saved_bytes"] == len(reply), 20), "a two-way pass has not carried the reply")
    return byte_count < len(reply), f"the receive-only pass carried {byte_count} of {len(reply)} bytes"


CASES = {"rescue": check_downlink_after_rescue}


def reproduce_bug(is_control):
    with Cluster() as cluster:
        return CASES[sys.argv[1]](cluster, is_control)


run_reproduction(reproduce_bug)
