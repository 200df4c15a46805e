"""Usage: split_command_blocks_uplink_only_pass.py [--control]. It needs root.

The spacecraft has no counter (--control: it has one). A two-way pass ends during a backlog of commands, so that LOS splits one.
The next pass is uplink-only, and must deliver the remaining commands.
"""
from mixedcluster import *

UPLINK_BPS, COMMAND_COUNT, COMMAND_BYTES = 9600, 30, 500


def reproduce_bug(is_control):
    with create_cluster(has_counter=is_control, station_count=1, shard_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        cluster.open_pass()
        cluster.close_pass()
        api_client = ApiClient(cluster)
        for _ in range(COMMAND_COUNT):
            api_client.send_stream(os.urandom(COMMAND_BYTES))
        origin = cluster.plan_contacts([("gs-01", 3, 11, UPLINK_BPS, 50_000_000), ("gs-01", 18, 58, UPLINK_BPS, 0), ("gs-01", 62, 900, 2_000_000, 50_000_000)])
        complete_counts = []
        for offset_s in 17, 61, 70:
            sleep_until(origin + offset_s)
            complete_counts.append(sum(entry["end"] == "fin" for entry in server.connections))
        require_result(0 < complete_counts[0] < COMMAND_COUNT, f"the first pass did not end during the backlog: {complete_counts}")
        return complete_counts[1] < COMMAND_COUNT, f"complete commands of {COMMAND_COUNT} after each pass: {complete_counts}"


run_reproduction(reproduce_bug)
