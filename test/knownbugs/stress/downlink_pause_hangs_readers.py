"""At seven eighths of a customer's downlink share, `pull` and `send --wait` hang although they read every byte at once.

The default limit of 16 GiB is split between 32 customers, so that a share is 512 MiB. An unread reply holds 452 MiB.
Each command then fetches 6 MiB during a pass. --control leaves 400 MiB unread, which is below seven eighths.
"""
import os
import subprocess
import time

from harness import (
    IS_CONTROL,
    MIB,
    ApiClient,
    log_message,
    require_value,
    run_script,
    wait_until,
)

FILE_BYTES, TIMEOUT_S = 6 * MIB, 40


def build_request(byte_count):
    return f"GET /imagery/a?size={byte_count} HTTP/1.1\r\nHost: sat\r\nConnection: close\r\n\r\n".encode()


def test_readers(cluster):
    contacts = [("gs-01", "sat-001", 0, 60, 2_000_000, 200_000_000), ("gs-01", "sat-001", 60, 900, 2_000_000, 20_000_000)]
    cluster.start_cluster(contacts, customers=[f"customer-{number}" for number in range(31)])
    demo, unread_bytes = ApiClient(cluster.engineer_profile), (400 if IS_CONTROL else 452) * MIB
    with open(os.path.join(cluster.manifest["spacecraft"][0]["payload_directory"], "image.raw"), "wb") as file:
        file.write(os.urandom(FILE_BYTES))
    status, stream = demo.send_stream("sat-001", 80, build_request(unread_bytes))
    require_value(status == 200, f"request: {stream}")
    require_value(wait_until(lambda: demo.get_json("/v1/streams/" + stream["stream_id"]).get("reply_saved_bytes", 0) >= unread_bytes - 4 * MIB, 150, 1), "the unread reply did not arrive")
    time.sleep(max(cluster.start_time + 62 - time.time(), 2))

    output_path, hung_commands = os.path.join(cluster.directory, "output"), []
    for arguments in (["pull", "sat-001:image.raw", output_path], ["send", "sat-001:80", "--wait"], ["proxy", "sat-001", "80"]):
        started_at = time.monotonic()
        try:
            result = cluster.run_cli(*arguments, profile=cluster.engineer_profile, data=build_request(FILE_BYTES), timeout_s=TIMEOUT_S)
            require_value(result.returncode == 0, f"{arguments}: {result.stderr}")
            log_message(arguments[0], f"finished in {time.monotonic() - started_at:.1f} s")
        except subprocess.TimeoutExpired:
            newest = demo.get_json("/v1/streams?limit=1")["streams"][0]
            log_message(arguments[0], f"has {newest.get('reply_saved_bytes')} of {FILE_BYTES} bytes after {TIMEOUT_S} s")
            hung_commands.append(arguments[0])
    used_mib = demo.get_json("/v1/queues")["queues"][0]["customers"][0]["downlink_bytes"] // MIB
    log_message("event kinds:", sorted({event["kind"] for event in demo.list_events()}))
    return hung_commands, f"commands that hung in a pass: {hung_commands}, with {used_mib} MiB of a 512 MiB share used"


run_script(test_readers)
