"""B1, O1: on the example fleet file (FLEET_FILE, default deploy/fleet.json), one spacecraft crash in a pass fails saved commands.

Only data_root and one account are added, and a counter_root is moved into the temporary directory. 100 commands of 20 kB wait for a pass, and the
spacecraft is killed (--sigterm: stopped in order) and restarted after the 20th. One failure is tolerated. --control sets counter_root.
"""
from netcluster import *


def reproduce_bug(is_control):
    fleet = json.load(open(os.environ.get("FLEET_FILE", "deploy/fleet.json")))
    has_counter = bool(fleet.pop("counter_root", None)) or is_control
    with Cluster(station_count=1, engineers={"a1": "acme"}, has_counter=has_counter, fleet_settings=fleet, shard_count=24) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000, b"ok\n")
        start_pass(cluster)
        end_pass(cluster)
        api_client = ApiClient(cluster)
        sent = {api_client.send_stream(data): data for data in (os.urandom(20000) for _ in range(100))}
        plan_passes(cluster, [(1, 3000)])
        require_result(wait_until(lambda: sum(entry["end"] == "fin" for entry in server.connections) >= 20, 40, 0.005), "the pass delivered fewer than 20 commands")
        restart_node(cluster, "sat-001", signal.SIGTERM if "--sigterm" in sys.argv else signal.SIGKILL)
        wait_until(lambda: all(stream["state"] in OUTCOMES for stream in list_streams(cluster)), 60, 1)
        received = [entry["data"] for entry in server.connections]
        lost = [stream for stream in list_streams(cluster, "&port=9000") if sent[stream["stream_id"]] not in received]
        return len(lost) > 1, f"{len(lost)} of 100 saved commands never ran: {sorted({(stream['state'], stream.get('reason')) for stream in lost})}"


run_reproduction(reproduce_bug)
