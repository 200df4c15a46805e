"""Gateways that lack CPU time give a write neither an ACK nor a refusal for over 10 s.

8,000 connections write 100 bytes twice a second, while three gateways share one core (GATEWAY_CORES) with two busy processes.
--control does not pin the gateways.
"""
import os

from harness import IS_CONTROL, log_message, run_script
from small_writers import get_gateway_cores, pin_gateways, run_writers

SPACECRAFT, MAX_STALL_S = ["sat-001", "sat-002"], 10


def test_acknowledgements(cluster):
    cluster.start_cluster([("gs-01", name, 3000, 3420, 2_000_000, 50_000_000) for name in SPACECRAFT])
    addresses = [cluster.get_payload_address("demo", name) for name in SPACECRAFT]
    results = run_writers(cluster, addresses, 8000, 0.5, 100, 60,
                          lambda: IS_CONTROL or pin_gateways(cluster, get_gateway_cores(), int(os.environ.get("BUSY_COUNT", "2"))))
    stalls_s = sorted(stall_s for result in results for stall_s in result["stalls_s"])
    log_message([{key: value for key, value in result.items() if key != "stalls_s"} for result in results])
    stalled_count = sum(stall_s > MAX_STALL_S for stall_s in stalls_s)
    return stalled_count, f"{stalled_count} of {len(stalls_s)} connections had no ACK for over {MAX_STALL_S} s; median {stalls_s[len(stalls_s) // 2]:.1f} s, longest {stalls_s[-1]:.1f} s"


run_script(test_acknowledgements)
