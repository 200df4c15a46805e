"""A push of one changed byte sends the whole file. Usage: delta_misses_base.py CASE [--control], where CASE is a key of CASES."""
import os
import sys

from harness.cluster import Cluster
from harness.files import start_agent, write_file
from harness.passes import start_pass
from harness.script import require_result, run_reproduction
from harness.streams import run_json_command

CONTENT = os.urandom(2 << 20)


def push_file(cluster, name, content, *arguments):
    """Writes the file `name`, runs `push` with `arguments`, and returns its uplink bytes."""
    write_file(cluster.directory, name, content)
    job = run_json_command(cluster, "push", *arguments, "--wait")
    require_result(job["targets"][0]["state"] == "installed", f"the push of {name} ended {job['targets'][0]}")
    return job["uplink_bytes"]


def push_after_directory(cluster, is_control):
    """The file was last pushed inside a directory (--control: alone), and is now pushed alone."""
    push_file(cluster, "app/main.bin", CONTENT + b"1", *(("app/main.bin", "sat-001:app/") if is_control else ("app", "sat-001:app")))
    return push_file(cluster, "app/main.bin", CONTENT + b"2", "app/main.bin", "sat-001:app/")


def push_after_eviction(cluster, is_control):
    """After pushes of 1 MiB to 34 other paths (not with --control), another machine pushes the file."""
    push_file(cluster, "firmware.bin", CONTENT + b"1", "firmware.bin", "sat-001:")
    for index in range(0 if is_control else 34):
        push_file(cluster, "table.bin", bytes([index]) * (1 << 20), "table.bin", f"sat-001:table-{index}.bin")
    cluster.environment["PASSVPN_STATE_DIR"] = cluster.directory + "/other-state"
    return push_file(cluster, "firmware.bin", CONTENT + b"2", "firmware.bin", "sat-001:")


CASES = {"delta_after_directory": push_after_directory, "signature_eviction": push_after_eviction}


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        start_agent(cluster)
        start_pass(cluster, 40_000_000)
        uplink_bytes = CASES[sys.argv[1]](cluster, is_control)
        return uplink_bytes > len(CONTENT) // 2, f"{uplink_bytes} uplink bytes for one changed byte"


run_reproduction(reproduce_bug)
