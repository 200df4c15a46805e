"""An outbox file is larger than its customer's share of the downlink limit (16 GiB / customers; 128 customers make that 128 MiB here).

With `receive --follow --remove` running, it must come down, and must not block a later outbox file or a pull. --control uses a file of half the share.
"""
from harness import *


def check_downlink():
    with Cluster(downlink_bps=400_000_000) as cluster:
        for index in range(127):
            cluster.run_json("fleet", "customer", "add", f"customer-{index}", profile="operator")
            cluster.run_json("fleet", "payload", "add", f"payload-{index}", "sat-001", f"customer-{index}", profile="operator")
        outbox = os.path.join(cluster.payload_directory, "outbox")
        cluster.start_cli("receive", "imagery", "--follow", "--remove")
        write_file(os.path.join(outbox, "strip.raw"), os.urandom((64 if IS_CONTROL else 200) << 20))
        time.sleep(20)
        write_file(os.path.join(outbox, "scene.raw"), os.urandom(20 << 20))
        write_file(os.path.join(cluster.payload_directory, "camera.log"), os.urandom(20 << 20))
        pull = cluster.start_cli("pull", "sat-001:camera.log")
        wait_until(lambda: len(list_files(cluster.get_path("imagery", "demo.sat-001"))) == 2 and pull.poll() is not None, 90)
        received = list_files(cluster.get_path("imagery", "demo.sat-001"))
        print(cluster.run_cli("queue", "list", profile="operator").stdout[:600], end="")
        print("event kinds:", {event["kind"] for event in cluster.run_json("events", "--all")["events"]})
        print("file list --wait exited", cluster.run_cli("file", "list", "sat-001", "--wait", timeout_s=15).returncode)
        return len(received) < 2 or pull.poll() != 0, f"received {received}; the pull's exit code is {pull.poll()}; outbox: {list_files(outbox)}"


run_script(check_downlink)
