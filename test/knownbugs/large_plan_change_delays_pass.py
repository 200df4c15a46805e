"""On a backhaul with a round trip of 1.48 s, a pass that a plan change above 32 KiB adds starts over 2 s late.

--control adds only that pass.
"""
import json
import signal
import time

from harness.cluster import Cluster, edit_config, restart_node
from harness.passes import end_pass, plan_passes, start_pass
from harness.script import parse_time, require_result, run_reproduction, wait_until


def list_lock_times(cluster, start_time):
    with open(cluster.directory + "/logs/radio.jsonl") as file:
        records = [json.loads(line) for line in file if line.endswith("\n")]
    return [parse_time(record["time"]) for record in records if record["type"] == "lock" and parse_time(record["time"]) > start_time]


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        edit_config(cluster, "gs-01", lambda config: config.update(simulation={"backhaul_delay_ms": 740}))
        restart_node(cluster, "gs-01", signal.SIGTERM)
        start_pass(cluster)
        end_pass(cluster)
        time.sleep(3)
        later_spans = [] if is_control else [(4000 + 100 * index, 4050 + 100 * index) for index in range(3000)]
        origin = plan_passes(cluster, [(0, 600), *later_spans])
        applied_at = time.time()
        lock_times = require_result(wait_until(lambda: list_lock_times(cluster, origin), 20), "the added pass has no lock after 20 s")
        return lock_times[0] - applied_at > 2, f"the station had lock {lock_times[0] - applied_at:.2f} s after plan apply returned"


run_reproduction(reproduce_bug)
