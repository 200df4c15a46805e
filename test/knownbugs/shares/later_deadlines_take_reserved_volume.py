"""An upload is admitted 80 % of the volume before its deadline, and expires beside two later uploads with later deadlines.

The only pass before the deadline carries about 4.8 MB. --control has only the first upload.
"""
import os
import time

from harness import (
    IS_CONTROL,
    ApiClient,
    log_message,
    require_value,
    run_script,
    wait_until,
)


def test_admission(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 12, 32, 2_000_000, 50_000_000), ("gs-01", "sat-001", 50, 70, 2_000_000, 50_000_000)], customers=["acme", "beta"])
    clients = {"demo": ApiClient(cluster.engineer_profile)}
    if not IS_CONTROL:
        clients |= {customer: ApiClient(cluster.create_profile(customer + "-engineer")) for customer in ("acme", "beta")}
    volume_bytes = clients["demo"].get_json("/v1/passes?target=sat-001")["passes"][0]["uplink_bytes"]
    lengths, admitted = {"demo": volume_bytes * 80 // 100, "acme": volume_bytes * 45 // 100, "beta": volume_bytes * 30 // 100}, {}
    for customer, client in clients.items():
        upload_bytes = lengths[customer]
        lifetime_s = int(cluster.start_time + (42 if customer == "demo" else 600) - time.time())
        status, body = client.send_stream("sat-001", 7, os.urandom(upload_bytes), expected_bytes=upload_bytes, lifetime_s=lifetime_s)
        log_message(customer, status, {key: body.get(key) for key in ("saved_bytes", "deadline", "estimated_delivery", "reason")})
        require_value(status == 200 or (status == 507 and customer != "demo"), f"upload of {customer}: {status} {body}")
        if status == 200:
            admitted[customer] = body["stream_id"]
    require_value(time.time() < cluster.start_time + 12, "the uploads were not saved before AOS")

    def get_outcomes():
        streams = {customer: clients[customer].get_json("/v1/streams/" + stream_id) for customer, stream_id in admitted.items()}
        is_pending = any(stream["state"] in ("queued", "active", "unconfirmed") for stream in streams.values())
        return None if is_pending else {customer: (stream["state"], stream["delivered_bytes"]) for customer, stream in streams.items()}

    outcomes = require_value(wait_until(get_outcomes, 80, 1), "no outcome after 80 s")
    admitted_bytes = sum(lengths[customer] for customer in admitted)
    return outcomes["demo"][0] != "delivered", f"{admitted_bytes} bytes were admitted for a volume of {volume_bytes}; outcomes {outcomes}"


run_script(test_admission)
