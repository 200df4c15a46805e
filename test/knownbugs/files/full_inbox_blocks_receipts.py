"""Ordinary outbox files that `receive` keeps (the default) reach the customer's downlink share (16 GiB / customers; 64 customers make that 256 MiB here).

Only "files wait on board", and streams whose readers keep up are not paused. So `push --wait`, `send --wait` and `file list --wait` must still finish.
--control sends half as many files.
"""
from harness import *


def check_replies():
    with Cluster(downlink_bps=100_000_000) as cluster:
        for index in range(63):
            cluster.run_json("fleet", "customer", "add", f"customer-{index}", profile="operator")
            cluster.run_json("fleet", "payload", "add", f"payload-{index}", "sat-001", f"customer-{index}", profile="operator")
        outbox = os.path.join(cluster.payload_directory, "outbox")
        for index in range(150 if IS_CONTROL else 300):
            write_file(os.path.join(outbox, f"scene-{index}.jpg"), os.urandom(1_000_000))
        time.sleep(50)
        print(cluster.run_cli("queue", "list", profile="operator").stdout[:600], len(list_files(outbox)), "files in the outbox")
        write_file(cluster.get_path("settings.json"), b"{}")
        commands = [("push", "settings.json", "sat-001:"), ("send", "sat-001:7", "settings.json"), ("file", "list", "sat-001")]
        codes = {command[0]: cluster.run_cli(*command, "--wait", timeout_s=20).returncode for command in commands}
        return any(codes.values()), f"exit codes in a pass (-9: no answer in 20 s): {codes}"


run_script(check_replies)
