"""Usage: lost_opening_blocks_uplink_only_pass.py [--long] [--control]. It needs root.

The spacecraft has no counter (--control: it has one). A fade of an uplink-only pass loses an upload's opening.
The next pass is uplink-only too, lasts 38 s (--long: 228 s), and must deliver a later command before it expires.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    with create_cluster(has_counter=is_control, station_count=1, shard_count=1) as cluster:
        upload_server, command_server = RecordingServer(cluster, "sat-001", 9000), RecordingServer(cluster, "sat-001", 9001)
        cluster.open_pass()
        cluster.close_pass()
        aos_s, los_s = 32, 260 if "--long" in sys.argv else 70
        origin = cluster.plan_contacts([("gs-01", 3, 26, 2_000_000, 0), ("gs-01", aos_s, los_s, 2_000_000, 0), ("gs-01", los_s + 6, 900, 20_000_000, 50_000_000)])
        fade_station(cluster, "gs-01", origin + 4.8, origin + 8, loss=0.9999)
        sleep_until(origin + 5)
        api_client = ApiClient(cluster)
        upload_id = api_client.send_stream(bytes(1_000_000), is_final=False)
        sleep_until(origin + 8.5)
        api_client.require_api("PUT", f"streams/{upload_id}/data?offset=1000000", bytes(4_000_000))
        sleep_until(origin + aos_s - 2)
        command_id = api_client.send_stream(b"command", port=9001, lifetime_s=min(los_s - aos_s + 4, 150))
        sleep_until(origin + los_s + 3)

        def list_states():
            return [get_stream(cluster, stream_id)["state"] for stream_id in (upload_id, command_id)]

        def list_connect_times(server):
            return [round(entry["accepted_at"] - origin - aos_s, 1) for entry in server.connections]

        require_result(wait_until(lambda: all(state in OUTCOMES for state in list_states()), 60, 0.5), "a stream has no outcome 60 s after the second pass")
        upload_state, command_state = list_states()
        return command_state != "delivered", (f"upload {upload_state}, command {command_state}; connect times in seconds after the second AOS: "
                                              f"upload {list_connect_times(upload_server)}, command {list_connect_times(command_server)}")


run_reproduction(reproduce_bug)
