"""Short reproductions on the link. Usage: link_remainders.py CASE [--control], where CASE is a key of CASES."""
import sys

from harness.cluster import Cluster
from harness.passes import LATE_PASS, end_pass, plan_contacts, start_pass
from harness.script import format_time, run_reproduction, sleep_until
from harness.streams import count_downlink_bytes, queue_downlink


def check_fade_with_backlog(cluster, is_control):
    """A fade of 1 s (not with --control) in the first of two receive-only passes, which together cannot carry the backlog."""
    start_pass(cluster)
    end_pass(cluster)
    with queue_downlink(cluster, 32 << 20):
        origin = plan_contacts(cluster, [("gs-01", 5, 15, 0, 10_000_000), ("gs-01", 20, 30, 0, 10_000_000), LATE_PASS])
        if not is_control:
            cluster.set_radio_conditions([{"station": "gs-01", "spacecraft": "sat-001", "start": format_time(origin + 7), "end": format_time(origin + 8), "loss": 0.9, "burst_frames": 50}])
        sleep_until(origin + 33)
        return count_downlink_bytes(cluster) < 10_000_000, f"two passes of 12.5 MB carried {count_downlink_bytes(cluster)} bytes"


CASES = {"fade": check_fade_with_backlog}


def reproduce_bug(is_control):
    with Cluster() as cluster:
        return CASES[sys.argv[1]](cluster, is_control)


run_reproduction(reproduce_bug)
