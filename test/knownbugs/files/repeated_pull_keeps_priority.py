"""Usage: repeated_pull_keeps_priority.py [--control].

The reply to a bulk pull of 2 MB waits on board behind 60 s of downlink. The pull is interrupted (--control: never started),
and repeated with --priority expedited. It must end within 15 s.
"""
from harness import *


def check_pull():
    with Cluster(downlink_bps=4_000_000) as cluster:
        write_file(os.path.join(cluster.payload_directory, "log"), os.urandom(2_000_000))
        write_file(os.path.join(cluster.payload_directory, "scene"), os.urandom(30_000_000))

        def wait_for_deliveries(expected_count):
            wait_until(lambda: [stream["state"] for stream in cluster.run_json("stream", "list")["streams"]] == ["delivered"] * expected_count,
                       60, f"delivery of {expected_count} requests")

        cluster.start_cli("pull", "sat-001:scene")
        wait_for_deliveries(1)
        if not IS_CONTROL:
            first_pull = cluster.start_cli("pull", "sat-001:log", "--priority", "bulk")
            wait_for_deliveries(2)
            first_pull.send_signal(signal.SIGINT)
            cluster.finish_cli(first_pull)
        result = cluster.run_cli("pull", "sat-001:log", "--priority", "expedited", timeout_s=15)
        return result.returncode != 0, f"exit code {result.returncode}; {result.stderr}"


run_script(check_pull)
