"""Only a stream whose estimate slipped to a later pass may get a `delayed` event. Usage: false_delayed_events.py fade|later-write [--control]."""
from netcluster import *


def list_delay_times(cluster, origin):
    return [round(parse_time(event["time"]) - origin) for event in cluster.list_events("a1") if event["kind"] == "delayed"]


def check_fade(is_control):
    """fourth-2: commands are sent in the first seconds of a fade that lasts until the LOS of an uplink-only pass (--control: no fade)."""
    with Cluster(station_count=1, gateway_count=1, has_counter=True) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        origin = time.time() + 4
        cluster.apply_plan([("gs-01", "sat-001", origin, origin + 14, 2_000_000, 0), ("gs-01", "sat-001", origin + 27, origin + 300, 2_000_000, 50_000_000)])
        if not is_control:
            cluster.set_radio_conditions([{"station": "gs-01", "spacecraft": "sat-001", "start": format_time(origin + 9), "end": format_time(origin + 15), "loss": 1}])
        estimates = {}
        for offset_s in (2, 10, 11, 12, 12.6):
            sleep_until(origin + offset_s)
            client = ApiClient(cluster)
            stream_id = client.require_api("POST", "streams", {"target": "sat-001", "port": 9000})["stream_id"]
            estimates[stream_id] = round(parse_time(client.require_api("PUT", f"streams/{stream_id}/data?final=true", b"command")["estimated_delivery"]) - origin)
        sleep_until(origin + 36)
        require_result(len(server.connections) == len(estimates), "a command was not delivered")
        delayed_estimates = [estimates[event["stream_id"]] for event in cluster.list_events("a1") if event["kind"] == "delayed"]
        summary = f"passes are at 0 and 27 s; the estimates were {list(estimates.values())} s, and those of the commands with a `delayed` event {delayed_estimates} s"
        return any(estimate_s >= 27 for estimate_s in delayed_estimates), summary


def check_later_write(is_control):
    """standby-2: a connection's queued bytes arrive in their pass, and it writes again in the next one (--control: a new connection writes)."""
    with Cluster(station_count=1) as cluster:
        def connect_to_payload():
            connection = cluster.namespaces["a1"].create_socket()
            connection.connect((cluster.payload_addresses["sat-001", "alpha"], 9000))
            return connection

        def count_received_bytes():
            return sum(len(entry["data"]) for entry in server.connections)

        cluster.start_tunnel("a1")
        start_pass(cluster)
        end_pass(cluster)
        server = RecordingServer(cluster, "sat-001", 9000)
        origin = plan_passes(cluster, [(3, 17), (25, 3000)])
        time.sleep(1)
        first_connection = connect_to_payload()
        first_connection.sendall(bytes(100))
        sleep_until(origin + 17)
        require_result(count_received_bytes() == 100, "the first write missed its pass")
        sleep_until(origin + 27)
        connection = connect_to_payload() if is_control else first_connection
        for _ in range(700):
            connection.sendall(bytes(100))
            time.sleep(0.02)
        require_result(wait_until(lambda: count_received_bytes() == 701 * 100, 5), "the later writes were not delivered")
        delay_times = list_delay_times(cluster, origin)
        return bool(delay_times), f"passes are at 3 and 25 s, and no byte missed one; `delayed` events are at {delay_times} s"


run_reproduction({"fade": check_fade, "later-write": check_later_write}[sys.argv[1]])
