"""After a reboot of all gateways with corrected clocks, a lifetime grows by their downtime.

The clocks are 1 h ahead. A command with a lifetime of 15 s is saved in a gap. The gateways are down for 20 s, and reboot with correct clocks.
Expected: the command has expired. --control has the same restarts with correct clocks.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    with create_cluster(0 if is_control else 3600, station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        cluster.plan_contacts([("gs-01", 5, 8, 2_000_000, 50_000_000)])  # Admission needs a pass before the deadline.
        stream_id = send_stream(cluster, b"fire thruster", lifetime_s=15)
        cluster.close_pass()
        for name in cluster.gateways:
            cluster.stop_node(name, signal.SIGTERM)
            os.remove(f"{cluster.directory}/data/{name}/time")  # A reboot invalidates it.
        time.sleep(20)
        cluster.correct_clocks(0)
        cluster.open_pass()
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 20), "the command has no outcome")
        return bool(server.connections), f"the command is {get_stream(cluster, stream_id)['state']}"


run_reproduction(reproduce_bug)
