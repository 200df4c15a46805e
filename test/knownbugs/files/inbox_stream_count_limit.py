"""One spacecraft's inbox keeps 33,000 files that came down separately, 7 MiB in all. One file every 79 s gives that many in the 30 days of retention.

The inbox counts only towards the downlink limit, so a command must still be accepted. --control uses 3,000 files. It takes about 5 minutes.
"""
from harness import *


def check_command():
    with Cluster(downlink_bps=400_000_000, uplink_bps=20_000_000) as cluster:
        outbox, file_count = os.path.join(cluster.payload_directory, "outbox"), 3_000 if IS_CONTROL else 33_000
        for index in range(file_count):
            os.truncate(write_file(os.path.join(outbox, f"{index // 1000}/{index}.raw"), b"%d" % index), 257 << 10)
        wait_until(lambda: not list_files(outbox), 600, "empty outbox", 5)
        write_file(cluster.get_path("command"), b"status\n")
        result = cluster.run_cli("send", "sat-001:7", "command", "--priority", "expedited", "--wait", timeout_s=30)
        return result.returncode != 0, f"with {file_count} files in the inbox, send exited {result.returncode}: {result.stderr.strip().splitlines()[-1:]}"


run_script(check_command)
