"""After the documented backward correction, an uplink-only pass with a backhaul must deliver a queued command.

The gateways reboot 1 h ahead. A command with a lifetime of 30 minutes is saved in a gap, and the clocks are corrected without a reboot.
The next pass is uplink-only, and a two-way one follows. Expected: the first one delivers the command. --control has the same restart with correct clocks.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    with create_cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        cluster.open_pass()
        cluster.correct_clocks(0 if is_control else 3600, is_reboot=True)
        cluster.open_pass()
        cluster.plan_contacts([("gs-01", 600, 900, 2_000_000, 50_000_000)])
        time.sleep(3)
        saved_at, stream_id = time.monotonic(), send_stream(cluster, b"fire thruster", lifetime_s=1800)
        cluster.correct_clocks(0)
        sleep_until(cluster.plan_contacts([("gs-01", 4, 20, 2_000_000, 0), ("gs-01", 600, 900, 2_000_000, 50_000_000)]) + 22)
        first_count = len(server.connections)
        cluster.open_pass()
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 20), "the command has no outcome")
        state = get_stream(cluster, stream_id)["state"]
        return first_count == 0, f"the uplink-only pass made {first_count} connections; the command is {state} after {time.monotonic() - saved_at:.0f} s of 1800 s"


run_reproduction(reproduce_bug)
