"""Plans the passes of sat-001, and impairs them."""
import time

from harness.network import RecordingServer
from harness.script import require_result, wait_until
from harness.streams import get_stream, send_stream

LATE_PASS = ("gs-01", 3000, 3600, 2_000_000, 50_000_000)


def plan_contacts(cluster, rows):
    """rows holds (station, start, end, uplink_bps, downlink_bps), with times in seconds from now. Returns now."""
    origin = time.time()
    cluster.apply_plan([(station, "sat-001", origin + start, origin + end, *rates) for station, start, end, *rates in rows])
    return origin


def plan_passes(cluster, spans, uplink_bps=2_000_000):
    """Plans passes of sat-001 over gs-01. spans holds (start, end) in seconds from now. Returns now."""
    origin = time.time()
    cluster.apply_plan([("gs-01", "sat-001", origin + start, origin + end, uplink_bps, 50_000_000) for start, end in spans])
    return origin


def start_pass(cluster, uplink_bps=2_000_000, account="a1"):
    """Starts a long pass, and waits until one command has been delivered to port 8999."""
    if not hasattr(cluster, "probe_server"):
        cluster.probe_server = RecordingServer(cluster, "sat-001", 8999)
    plan_passes(cluster, [(0, 3000)], uplink_bps)
    stream_id = send_stream(cluster, b"probe", account, port=8999, priority="expedited")
    require_result(wait_until(lambda: get_stream(cluster, stream_id, account)["state"] == "delivered", 40), "the pass delivered nothing in 40 s")


def end_pass(cluster):
    plan_passes(cluster, [(3000, 3600)])
    time.sleep(3)
