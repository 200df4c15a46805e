"""C28: a staged (`active`) stream that is lowered to `bulk` is connected before the engineer's earlier `normal` streams.

--control leaves out the change of priority.
"""
from netcluster import *

COMMAND_COUNT = 50


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 7)
        origin = plan_passes(cluster, [(0, 4), (22, 400)])
        sleep_until(origin + 6)
        for index in range(COMMAND_COUNT):
            stream_id = run_json_command(cluster, "send", "sat-001:7", data=b"%d" % index)["stream_id"]
        if not wait_until(lambda: get_stream(cluster, stream_id)["state"] == "active", 3) or time.time() > origin + 20:
            raise SetupError("the last stream was not staged before AOS")
        if not is_control:
            run_json_command(cluster, "stream", "priority", stream_id, "bulk")
        if not wait_until(lambda: [entry["end"] for entry in server.connections] == ["fin"] * COMMAND_COUNT, 40):
            raise SetupError("the commands were not delivered after 40 s")
        order = [int(entry["data"]) for entry in server.connections]
        return order != sorted(order), f"the payload accepted the commands in the order {order}"


run_reproduction(reproduce_bug)
