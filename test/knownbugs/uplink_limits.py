"""Limits of the uplink in unusual passes. Usage: uplink_limits.py CASE [--control], where CASE is a key of CASES."""
import sys
import time

from harness.cluster import Cluster
from harness.network import RecordingServer, count_received_bytes
from harness.passes import LATE_PASS, end_pass, fade_station, plan_contacts, start_pass
from harness.script import run_reproduction, sleep_until, wait_until
from harness.streams import send_stream


def check_overlap_without_backhaul(cluster, server, is_control):
    """An uplink-only station overlaps a two-way pass of 7.3 MB, and is cut off before AOS (not with --control). 5.5 MB wait."""
    origin = plan_contacts(cluster, [("gs-01", 12, 42, 2_000_000, 50_000_000), ("gs-02", 13, 42, 2_000_000, 0), LATE_PASS])
    send_stream(cluster, bytes(5_500_000))
    sleep_until(origin + 9)
    if not is_control:
        cluster.partition_node("gs-02", cluster.gateways)
    sleep_until(origin + 45)
    return count_received_bytes(server) < 5_500_000, f"the payload has {count_received_bytes(server)} of 5500000 bytes"


def check_repair_in_overlap(cluster, server, is_control):
    """A stream of 20,000 bytes is sent in a fade of a fast uplink-only station (--control: of a two-way one), beside a slow two-way station. An upload follows."""
    _upload_server = RecordingServer(cluster, "sat-001", 9001)
    origin = plan_contacts(cluster, [("gs-01", 3, 200, 64_000, 1_000_000), ("gs-02", 5, 200, 2_000_000, 50_000_000 if is_control else 0)])
    fade_station(cluster, "gs-02", origin + 10, origin + 13, loss=0.999)
    sleep_until(origin + 11)
    send_stream(cluster, bytes(20_000))
    sleep_until(origin + 14)
    send_stream(cluster, bytes(20_000_000), port=9001, priority="bulk")
    wait_until(lambda: count_received_bytes(server) == 20_000, 70)
    delay_s = time.time() - origin - 13
    return delay_s > 10, f"the stream waited {delay_s:.1f} s after the fade"


CASES = {"overlap": check_overlap_without_backhaul, "repair": check_repair_in_overlap}


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        return CASES[sys.argv[1]](cluster, server, is_control)


run_reproduction(reproduce_bug)
