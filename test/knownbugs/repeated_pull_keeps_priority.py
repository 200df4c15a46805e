"""Usage: repeated_pull_keeps_priority.py [--control].

The reply to a bulk pull of 2 MB waits on board behind 60 s of downlink. The pull is interrupted (--control: never started),
and repeated with --priority expedited. It must end within 15 s.
"""
import os
import signal

from harness.cluster import Cluster
from harness.files import start_agent, write_file
from harness.passes import plan_contacts
from harness.script import require_result, run_reproduction, wait_until
from harness.streams import list_streams


def wait_for_deliveries(cluster, expected_count):
    require_result(wait_until(lambda: [stream["state"] for stream in list_streams(cluster)] == ["delivered"] * expected_count, 60), f"{expected_count} requests were not delivered in 60 s")


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        payload_directory = start_agent(cluster)
        write_file(payload_directory, "log", os.urandom(2_000_000))
        write_file(payload_directory, "scene", os.urandom(30_000_000))
        plan_contacts(cluster, [("gs-01", 0, 3000, 2_000_000, 4_000_000)])
        cluster.start_command("a1", "pull", "sat-001:scene")
        wait_for_deliveries(cluster, 1)
        if not is_control:
            first_pull = cluster.start_command("a1", "pull", "sat-001:log", "--priority", "bulk")
            wait_for_deliveries(cluster, 2)
            first_pull.send_signal(signal.SIGINT)
            first_pull.communicate(timeout=60)
        code, _, errors = cluster.run_command("a1", "pull", "sat-001:log", "--priority", "expedited", timeout_s=15)
        return code != 0, f"exit code {code}; {errors}"


run_reproduction(reproduce_bug)
