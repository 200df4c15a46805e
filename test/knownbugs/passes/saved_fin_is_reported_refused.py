#!/usr/bin/env python3
"""slips-3: an upload of only a FIN is saved and delivered, but has a `refused` event if no pass is within its lifetime. --control plans such a pass."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        stream_id = send_stream(cluster, b"command", is_final=False, lifetime_s=600)
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["delivered_bytes"] == 7, 20), "the bytes were not delivered")
        plan_passes(cluster, [(300 if is_control else 3000, 3600)])
        time.sleep(3)
        ApiClient(cluster).require_api("PUT", f"streams/{stream_id}/data?final=true&offset=7", b"")
        start_pass(cluster)
        require_result(wait_until(lambda: server.connections[0]["end"] == "fin", 20), "the FIN was not delivered")
        time.sleep(2)
        events = [(event["kind"], event.get("reason")) for event in cluster.list_events("a1") if event.get("stream_id") == stream_id]
        return any(kind == "refused" for kind, _ in events), f"every request succeeded, and the payload got the FIN; events {events}"


run_reproduction(reproduce_bug)
