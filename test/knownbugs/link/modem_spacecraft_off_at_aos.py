"""With the modem adapter and no counter_file, commands fail if the spacecraft is off at AOS, although it was stopped with SIGTERM before they were saved.

The spacecraft stops at second 12, five commands are saved at second 14, a pass lasts from second 20 to 45, and the spacecraft starts at second 25.
--control starts it at second 17.
"""
import signal

from linkcluster import Cluster, SetupError, build_request, run_script
from modemlink import ModemLink


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", start, end, 2_000_000, 2_000_000) for start, end in ((5, 10), (20, 45))]) as cluster:
        cluster.restart_node("sat-001", counter_file=None)
        ModemLink(cluster, uplink_bps=2_000_000, downlink_bps=2_000_000)
        first_id = cluster.send_stream(build_request(1, 100))
        cluster.sleep_until(12)
        if cluster.get_stream(first_id)["state"] != "delivered":
            raise SetupError("the first pass did not deliver its command")
        cluster.kill_node("sat-001", signal.SIGTERM)
        cluster.sleep_until(14)
        stream_ids = [cluster.send_stream(build_request(tag, 100), is_unattended=True) for tag in range(2, 7)]
        cluster.sleep_until(17 if is_control else 25)
        cluster.start_node("sat-001")
        cluster.sleep_until(40)
        outcomes = [(stream["state"], stream.get("reason")) for stream in map(cluster.get_stream, stream_ids)]
        delivered_count = sum(state == "delivered" for state, _ in outcomes)
        return delivered_count < 5, f"{delivered_count} of 5 commands were delivered; outcomes: {set(outcomes)}"


run_script(check_promise)
