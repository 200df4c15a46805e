"""Refusals and datagram expiries on board never become events, even after the next pass.

In a gap, a payload opens 2,060 streams, of which 12 are refused, and sends 10 datagrams that expire after 3 s.
--control has a device cause a refusal and an expiry on the ground instead.
"""
import socket
import time

from harness import IS_CONTROL, ApiClient, require_value, run_script


def test_events(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 0, 6, 2_000_000, 50_000_000)], duration_s=6)
    with cluster.edit_config("sat-001") as config:
        config["payloads"][0]["port_rules"] = [{"port": 9, "lifetime_ns": 3_000_000_000}]
    cluster.run_cli("fleet", "customer", "rule", "demo", "9", "--lifetime", "3s")
    payload, = cluster.attach_kernel_payloads("sat-001", [cluster.get_payload_address("demo", "sat-001")])
    device, demo = cluster.connect_tunnel(cluster.engineer_profile), ApiClient(cluster.engineer_profile)
    time.sleep(max(cluster.start_time + 9 - time.time(), 0))

    sender, receiver = (device, payload) if IS_CONTROL else (payload, device)
    udp, icmp = sender.create_socket(socket.SOCK_DGRAM), sender.create_socket(socket.SOCK_RAW, socket.IPPROTO_ICMP)
    icmp.settimeout(15)
    for _ in range(10):
        udp.sendto(b"telemetry", (receiver.address, 9))
    require_value(all(icmp.recv(200)[20] == 11 for _ in range(10)), "expected 10 ICMP Time Exceeded errors")
    if IS_CONTROL:
        refusal_count = int(demo.open_stream("sat-001", 7, expected_bytes=1 << 40)[0] == 507)
    else:
        connections = [payload.create_socket() for _ in range(2060)]
        refusal_count = sum(connection.connect_ex((device.address, 6000)) != 0 for connection in connections)
    require_value(refusal_count, "nothing was refused")

    cluster.add_contact("gs-01", "sat-001", 2, 300)
    require_value(cluster.run_cli("send", "sat-001:7", profile=cluster.engineer_profile, data=b"x").returncode == 0, "send failed")
    time.sleep(20)
    require_value(IS_CONTROL or len(demo.get_json("/v1/streams?limit=5000")["streams"]) > 2000, "the payload's streams did not reach the ground")
    counts = {kind: sum(event["count"] for event in demo.list_events() if event["kind"] == kind) for kind in ("refused", "datagram_expired")}
    return counts["refused"] < refusal_count or counts["datagram_expired"] < 10, f"{refusal_count} refusals and 10 expired datagrams gave the event counts {counts}"


run_script(test_events)
