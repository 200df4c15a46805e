"""One customer's expedited upload makes a gateway refuse another customer's datagrams and commands with contact_volume, during a pass.

The plan has a 7-minute pass at 2 Mbit/s every 2 hours. "acme" sends 420 MB as expedited.
The link serves those bytes as normal after 256 KiB, so "demo" still has half of it. --control sends acme's upload as normal.
"""
import os
import socket
import time

from harness import IS_CONTROL, ApiClient, log_message, require_value, run_script


def test_isolation(cluster):
    contacts = [("gs-01", "sat-001", start, start + 420, 2_000_000, 50_000_000) for start in range(0, 86400, 7200)]
    cluster.start_cluster(contacts, duration_s=86400, customers=["acme"])
    udp = cluster.connect_tunnel(cluster.engineer_profile).create_socket(socket.SOCK_DGRAM)
    udp.connect((cluster.get_payload_address("demo", "sat-001"), 7))
    udp.settimeout(5)
    path = os.path.join(cluster.directory, "image.bin")
    with open(path, "wb") as file:
        file.truncate(420_000_000)
    result = cluster.run_cli("send", "sat-001:7", path, "--priority", "normal" if IS_CONTROL else "expedited", profile=cluster.create_profile("acme-engineer"))
    require_value(result.returncode == 0, f"acme's upload: {result.stderr}")

    refused_count = 0
    for _ in range(10):
        try:
            udp.send(b"ping")
            udp.recv(100)
        except TimeoutError:
            pass
        except OSError:
            refused_count += 1
    short = cluster.run_cli("send", "sat-001:7", "--wait", "--lifetime", "1h", profile=cluster.engineer_profile, data=b"status\n")
    log_message("command with --lifetime 1h: exit", short.returncode, short.stderr.decode().strip())
    started_at = time.monotonic()
    default = cluster.run_cli("send", "sat-001:7", "--wait", profile=cluster.engineer_profile, data=b"status\n")
    elapsed_s = time.monotonic() - started_at
    require_value(default.returncode == 0, f"command with the default lifetime: {default.stderr}")
    reasons = {event["reason"] for event in ApiClient(cluster.engineer_profile).list_events() if event["kind"] == "refused"}
    return refused_count or short.returncode, (f"{refused_count} of demo's 10 datagrams were refused, and a command with a lifetime of 1 h exits {short.returncode} "
                                               f"(reasons: {sorted(reasons)}); with the default lifetime it is answered in {elapsed_s:.1f} s")


run_script(test_isolation)
