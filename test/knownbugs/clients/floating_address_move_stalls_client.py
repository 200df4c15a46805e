"""A stock client must keep receiving when the floating address leaves a gateway that still runs (O3, O4, C49).

Trigger: `cluster drain` of the holder, or with --keepalived a stop of its keepalived. The client is behind NAT, and waits for a reply.
The control kills the holder instead.
"""
import sys

from floating import *

LIMIT_S = 5


def run_move(deployment):
    with Site(deployment) as site:
        deployment.apply_plan([("gs-1", "sat-1", 0, 900)])
        is_reply_due = threading.Event()
        serve_payload(7000, lambda connection: connection.sendall(b"a") or is_reply_due.wait() and connection.sendall(b"b"))
        host = ClientHost(site, "laptop1", True)
        host.start_stock_client()
        connection = host.dial_tcp((PAYLOAD_ADDRESS, 7000), 90)
        require(connection.recv(1) == b"a", "no greeting")
        time.sleep(11)  # The passive keepalive has been sent; the next one follows in 25 s.
        holder = site.list_holders()[0]
        if IS_CONTROL:
            deployment.stop_processes(holder)
        elif "--keepalived" in sys.argv:
            site.helpers["keepalived-" + holder].terminate()
        else:
            deployment.start_process("drain", "cluster", "drain", holder)
        require(wait_until(lambda: site.list_holders() not in ([], [holder]), 10), "the floating address did not move")
        start = time.monotonic()
        is_reply_due.set()
        require(connection.recv(1) == b"b", "wrong reply")
        delay_s = time.monotonic() - start
        return delay_s > LIMIT_S, f"a reply that was sent after the address had moved took {delay_s:.1f} s"


run_scenario(run_move)
