"""Without a counter, a command that is saved while the spacecraft is down fails if the spacecraft starts at the AOS of a short uplink-only pass.

The lock is on time, so the leader releases the command to the old boot. With a radio delay of 1.2 s, the next handshake cannot prove that
the release followed the start. With --control, the spacecraft starts 6 s after AOS.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1, has_counter=False) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        origin = time.time() + 6
        two_way_at = origin + 20
        cluster.apply_plan([("gs-01", "sat-001", origin, origin + 12, 2_000_000, 0), ("gs-01", "sat-001", two_way_at, two_way_at + 300, 2_000_000, 50_000_000)])
        cluster.set_radio_conditions([{"station": "gs-01", "spacecraft": "sat-001", "start": format_time(origin), "end": format_time(two_way_at + 300), "delay_ms": 1200}])
        cluster.stop_node("sat-001", signal.SIGKILL)
        stream_id = send_stream(cluster, b"command")
        sleep_until(origin + (6 if is_control else 0.5))
        require_result(get_stream(cluster, stream_id)["state"] == "queued", "the command was released while the spacecraft was down")
        cluster.start_node("sat-001")
        sleep_until(two_way_at)
        wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 20)
        stream = get_stream(cluster, stream_id)
        return stream["state"] != "delivered", f"the command is {stream['state']} ({stream.get('reason')}), and the payload got {[entry['data'] for entry in server.connections]}"


run_reproduction(reproduce_bug)
