"""The inbox holds just under seven eighths of the customer's downlink share (16 GiB / customers; 64 customers make that 256 MiB here).

From seven eighths, streams are paused "unless their readers keep up". A `pull` of 10 MiB keeps up and fits, so it must finish in a pass. --control fills 50 %.
"""
from harness import *


def check_pull():
    with Cluster(downlink_bps=200_000_000) as cluster:
        for index in range(63):
            cluster.run_json("fleet", "customer", "add", f"customer-{index}", profile="operator")
            cluster.run_json("fleet", "payload", "add", f"payload-{index}", "sat-001", f"customer-{index}", profile="operator")
        outbox = os.path.join(cluster.payload_directory, "outbox")
        for index in range(128 if IS_CONTROL else 222):
            write_file(os.path.join(outbox, f"scene-{index}.jpg"), os.urandom(1 << 20))
        wait_until(lambda: not list_files(outbox), 90, "empty outbox")
        write_file(os.path.join(cluster.payload_directory, "camera.log"), os.urandom(10 << 20))
        result = cluster.run_cli("pull", "sat-001:camera.log", timeout_s=45)
        print(cluster.run_cli("queue", "list", profile="operator").stdout, end="")
        return result.returncode != 0, "the pull of 10 MiB " + ("finished" if result.returncode == 0 else "did not finish in 45 s of a pass")


run_script(check_pull)
