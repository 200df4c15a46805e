"""One customer's waiting datagrams make the gateways refuse another customer's commands with queue_full.

"acme" queues datagrams for 13 spacecraft in a gap, each within its limit of 16,384. "demo" has 70 datagrams
of 56 bytes waiting for sat-001, as after 70 s of ping, and queues 400 commands for sat-002. --control omits acme's datagrams.
"""
import socket
import time

from harness import IS_CONTROL, ApiClient, log_message, require_value, run_script

SPACECRAFT = [f"sat-{number:03}" for number in range(1, 14)]


def count_datagrams(cluster, customer):
    return {queue["spacecraft"]: usage["datagram_count"] for queue in cluster.operator.get_json("/v1/queues")["queues"]
            for usage in queue["customers"] if usage["customer"] == customer}


def test_isolation(cluster):
    cluster.start_cluster([("gs-01", name, 5400, 5820, 2_000_000, 50_000_000) for name in SPACECRAFT], customers=["acme"])
    demo = ApiClient(cluster.engineer_profile)
    demo_socket = cluster.connect_tunnel(cluster.engineer_profile).create_socket(socket.SOCK_DGRAM)
    acme_socket = cluster.connect_tunnel(cluster.create_profile("acme-engineer")).create_socket(socket.SOCK_DGRAM)
    demo_address = cluster.get_payload_address("demo", "sat-001")
    for _ in range(70):
        demo_socket.sendto(bytes(56), (demo_address, 7))
        time.sleep(0.02)
    if not IS_CONTROL:
        addresses = {name: cluster.get_payload_address("acme", name) for name in SPACECRAFT}
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            counts = count_datagrams(cluster, "acme")
            for name in SPACECRAFT:
                for _ in range(min(400, 16000 - counts.get(name, 0))):
                    acme_socket.sendto(bytes(32), (addresses[name], 9))
                time.sleep(0.015)
            time.sleep(0.1)
            if sum(count_datagrams(cluster, "acme").values()) == sum(counts.values()) > 0:
                break
    time.sleep(2)
    log_message("waiting datagrams: acme", sum(count_datagrams(cluster, "acme").values()), "demo", count_datagrams(cluster, "demo").get("sat-001"))
    require_value(count_datagrams(cluster, "demo").get("sat-001", 0) >= 64, "fewer than 64 of demo's datagrams are queued")

    failures = []
    result = cluster.run_cli("send", "sat-001:7", "--priority", "expedited", profile=cluster.engineer_profile, data=b"safe-mode\n")
    log_message("expedited command to sat-001: exit", result.returncode, result.stderr.decode().strip())
    if result.returncode != 0:
        failures.append(f"an expedited 10-byte command exits {result.returncode} with 6 kB of a 2 GiB queue used by its customer")
    for index in range(400):
        status, body = demo.send_stream("sat-002", 7, b"command\n")
        if status != 200:
            log_message("command", index + 1, "to sat-002:", status, body)
            failures.append(f"command {index + 1} of 400 (8 bytes each) got {status} {body.get('reason')}")
            break
    return failures, "; ".join(failures) or "all of demo's commands were saved"


run_script(test_isolation)
