#!/usr/bin/env python3
"""A stream with --after is admitted, and expires, although the backlog ahead of its dependency outlasts its lifetime. The control has no backlog."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster() as cluster:
        RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster, uplink_bps=200_000)
        if not is_control:
            send_stream(cluster, os.urandom(2_000_000))
        dependency = send_stream(cluster, os.urandom(50_000), priority="bulk")
        code, output, errors = cluster.run_command("a1", "send", "sat-001:9000", "--json", "--lifetime", "8s", "--after", dependency, data=b"command")
        if code == 3:
            return False, "the command was refused"
        require_result(code == 0, errors)
        time.sleep(10)
        state = get_stream(cluster, json.loads(output)["stream_id"])["state"]
        return state != "delivered", f"the command was admitted, and is {state}"


run_reproduction(reproduce_bug)
