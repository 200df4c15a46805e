"""A command whose reply `send --wait` has printed stays unfinished for 72 hours, so that sequential commands end in `stream_limit`.

The gateways have "stream_limit": 100. One engineer runs 150 commands, one at a time. --control runs them through `proxy`.
"""
import signal
import time

from harness import IS_CONTROL, ApiClient, require_value, run_script

COMMAND_COUNT = 150


def test_limit(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 0, 420, 2_000_000, 50_000_000)])
    for name in cluster.list_gateways():
        cluster.stop_node(name, signal.SIGTERM)
        with cluster.edit_config(name) as config:
            config["stream_limit"] = 100
        cluster.start_node(name)
        time.sleep(1)
        cluster.wait_until_healthy()
    arguments = ["proxy", "sat-001", "7"] if IS_CONTROL else ["send", "sat-001:7", "--wait"]
    for index in range(COMMAND_COUNT):
        result = cluster.run_cli(*arguments, profile=cluster.engineer_profile, data=b"status\n")
        if result.returncode == 3:
            pending_count = len(ApiClient(cluster.engineer_profile).get_json("/v1/streams?pending=true")["streams"])
            return True, f"command {index + 1} was refused with {pending_count} streams pending and every reply read: {result.stderr.decode().strip()}"
        require_value(result.stdout == b"status\n", f"command {index + 1}: {result}")
    return False, f"all {COMMAND_COUNT} commands were answered"


run_script(test_limit)
