"""A lossy overlapping pass wastes the airtime of a healthy station.

The first argument names a function of CASES. Its docstring describes the trigger, which --control leaves out.
"""
import os
import sys
import time

from harness.cluster import Cluster
from harness.network import RecordingServer, count_received_bytes
from harness.passes import end_pass, start_pass
from harness.script import format_time, run_reproduction, sleep_until
from harness.streams import send_stream

MEGA = 1_000_000
TWO_WAY_CONTACTS = [("gs-01", 0, 42, MEGA, 2 * MEGA), ("gs-02", 2, 42, MEGA, 2 * MEGA)]


def plan_overlap(cluster, contacts, losses):
    """contacts holds (station, start, end, uplink_bps, downlink_bps) and losses (station, start, end, loss), in seconds from the returned origin."""
    origin = time.time() + 5
    cluster.set_radio_conditions([{"station": station, "spacecraft": "sat-001", "start": format_time(origin + start), "end": format_time(origin + end), "loss": loss, "delay_ms": 10}
                                  for station, start, end, loss in losses])
    cluster.apply_plan([(station, "sat-001", origin + start, origin + end, *rates) for station, start, end, *rates in [*contacts, ("gs-01", 3000, 3600, 2 * MEGA, 50 * MEGA)]])
    return origin


def queue_upload(cluster, byte_count):
    server = RecordingServer(cluster, "sat-001", 9000)
    send_stream(cluster, os.urandom(byte_count))
    return server


def check_received_bytes(server, origin, expected_bytes):
    sleep_until(origin + 45)
    byte_count = count_received_bytes(server)
    return byte_count < expected_bytes, f"the receiver has {byte_count} bytes after the passes, expected at least {expected_bytes}"


def check_cut_backhaul(cluster, is_control):
    """The first of two stations loses 80 % of its frames. The second is staged, and then loses its backhaul."""
    server = queue_upload(cluster, 3 * MEGA)
    origin = plan_overlap(cluster, TWO_WAY_CONTACTS, [("gs-01", 5, 42, 0.8)])
    sleep_until(origin + 3)
    if not is_control:
        cluster.partition_node("gs-02", cluster.gateways)
    return check_received_bytes(server, origin, 3 * MEGA)


CASES = {"cut-backhaul": check_cut_backhaul}


def reproduce_bug(is_control):
    check_case = CASES[sys.argv[1]]
    with Cluster() as cluster:
        start_pass(cluster)
        end_pass(cluster)
        return check_case(cluster, is_control)


run_reproduction(reproduce_bug)
