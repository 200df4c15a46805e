"""Lost airtime in consecutive uplink-only passes. Usage: one_way_continuation.py CASE [--control], where CASE is a key of CASES."""
import contextlib
import sys
import time

from harness.cluster import Cluster
from harness.network import RecordingServer, count_received_bytes
from harness.passes import end_pass, fade_station, plan_contacts, start_pass
from harness.script import run_reproduction, sleep_until, wait_until
from harness.streams import ApiClient, send_stream

FAST_BPS = 2_000_000
NO_STAGING = {"staging_lead_s": 0}
TWO_WAY_PASS = ("gs-01", 9000, 9500, FAST_BPS, 50_000_000)


@contextlib.contextmanager
def start_known_cluster(**options):
    """Yields a cluster whose spacecraft has had a handshake, and a server on port 9000."""
    with Cluster(**options) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        yield cluster, server


def check_upload(server, expected_bytes, deadline):
    wait_until(lambda: any(entry["end"] for entry in server.connections), deadline - time.time())
    received_bytes = count_received_bytes(server)
    return received_bytes < expected_bytes, f"the payload has {received_bytes} of {expected_bytes} bytes"


def check_fade_before_gap(is_control):
    """The first of two passes fades for 1 s (not with --control). The second could carry the whole upload, which --no-staging makes live."""
    with start_known_cluster(gateway_settings=NO_STAGING if "--no-staging" in sys.argv else None) as (cluster, server):
        origin = plan_contacts(cluster, [("gs-01", 5, 19, FAST_BPS, 0), ("gs-02", 25, 53, FAST_BPS, 0), TWO_WAY_PASS])
        if not is_control:
            fade_station(cluster, "gs-01", origin + 14, origin + 15, loss=0.999)
        send_stream(cluster, bytes(5_000_000))
        return check_upload(server, 5_000_000, origin + 56)


def check_live_continuation(is_control):
    """7.1 MB are admitted for two passes of 7.2 MB, without staging (--control: with it)."""
    with start_known_cluster(gateway_settings=None if is_control else NO_STAGING) as (cluster, server):
        origin = plan_contacts(cluster, [("gs-01", 5, 27, FAST_BPS, 0), ("gs-02", 33, 47, FAST_BPS, 0), TWO_WAY_PASS])
        send_stream(cluster, bytes(7_100_000), expected_bytes=7_100_000, lifetime_s=600)
        return check_upload(server, 7_100_000, origin + 50)


def check_fade_before_handover(is_control):
    """The first of two overlapping stations fades for 1 s (not with --control). The second could carry the whole upload."""
    with start_known_cluster() as (cluster, server):
        origin = plan_contacts(cluster, [("gs-01", 5, 19, FAST_BPS, 0), ("gs-02", 17, 47, FAST_BPS, 0), TWO_WAY_PASS])
        if not is_control:
            fade_station(cluster, "gs-01", origin + 14, origin + 15, loss=0.999)
        send_stream(cluster, bytes(5_000_000))
        return check_upload(server, 5_000_000, origin + 50)


def check_skipped_fin(is_control):
    """An upload is finished during the first pass (--control: before it is staged), and the next pass is staged afterwards. A bulk backlog follows."""
    with start_known_cluster() as (cluster, server):
        api_client = ApiClient(cluster)
        stream_id = api_client.send_stream(bytes(4_500_000 if is_control else 4_000_000), is_final=is_control)
        passes = [("gs-01", 5, 19, FAST_BPS, 0), TWO_WAY_PASS]
        origin = plan_contacts(cluster, passes)
        sleep_until(origin + 8)
        if not is_control:
            api_client.require_api("PUT", f"streams/{stream_id}/data?offset=4000000", bytes(500_000))
        send_stream(cluster, bytes(10_000_000), port=8999, priority="bulk")
        passes.append(("gs-02", 23, 49, FAST_BPS, 0))
        cluster.apply_plan([(station, "sat-001", origin + start, origin + end, up, down) for station, start, end, up, down in passes])
        _, summary = check_upload(server, 4_500_000, origin + 52)
        ends = [entry["end"] for entry in server.connections]
        return ends != ["fin"], f"{summary}, and the connection's end is {ends}"


CASES = {"fade": check_fade_before_gap, "handover": check_fade_before_handover, "fin": check_skipped_fin, "live": check_live_continuation}

run_reproduction(CASES[sys.argv[1]])
