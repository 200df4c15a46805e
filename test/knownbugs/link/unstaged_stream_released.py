"""A later staged stream releases an earlier --no-staging stream of the same engineer in a gap.

The --no-staging stream becomes `active`, and cancelling an empty one gives `unconfirmed`. --control sends no later stream.
"""
import time

from linkcluster import Cluster, build_request, run_script


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", 0, 3, 2_000_000, 50_000_000), ("gs-01", "sat-001", 100, 140, 2_000_000, 50_000_000)]) as cluster:
        cluster.sleep_until(5)
        command_id, empty_id = cluster.send_stream(build_request(1, 100), is_unstaged=True), cluster.send_stream(b"", is_unstaged=True)
        if not is_control:
            cluster.send_stream(build_request(2, 100))
        time.sleep(3)
        state, cancelled_state = cluster.get_stream(command_id)["state"], cluster.call_api("POST", f"/v1/streams/{empty_id}/cancel")[1]["state"]
        return (state, cancelled_state) != ("queued", "cancelled"), f"in a gap, the --no-staging command is {state}, and the cancelled empty one is {cancelled_state}"


run_script(check_promise)
