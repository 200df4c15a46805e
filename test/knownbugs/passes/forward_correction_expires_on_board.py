"""A correction of clocks that are behind must not expire bytes that wait on board.

The cluster starts with clocks 1 h behind. A command with a lifetime of 30 minutes reaches the spacecraft, and waits for a closed port.
The clocks are corrected, with --reboot at a reboot of all gateways. Expected: the command is delivered when the port opens. --control has the same restart with correct clocks.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    with create_cluster(0 if is_control else -3600, station_count=1) as cluster:
        cluster.open_pass()
        saved_at, stream_id = time.monotonic(), send_stream(cluster, b"fire thruster", lifetime_s=1800, is_unattended=True)
        time.sleep(2)
        cluster.correct_clocks(0, is_reboot="--reboot" in sys.argv)
        cluster.open_pass()
        time.sleep(4)
        server = RecordingServer(cluster, "sat-001", 9000)
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 60), "the command has no outcome")
        return not server.connections, f"the command is {get_stream(cluster, stream_id)['state']} after {time.monotonic() - saved_at:.0f} s of 1800 s"


run_reproduction(reproduce_bug)
