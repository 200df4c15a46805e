"""Two customers are each admitted 80 % of the planned uplink volume before their deadline, and both uploads expire.

The only pass before the deadline carries about 4.7 MB. --control omits the second customer's upload.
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
    cluster.start_cluster([("gs-01", "sat-001", 12, 32, 2_000_000, 50_000_000), ("gs-01", "sat-001", 50, 70, 2_000_000, 50_000_000)], customers=["acme"])
    clients = {"demo": ApiClient(cluster.engineer_profile)}
    if not IS_CONTROL:
        clients["acme"] = ApiClient(cluster.create_profile("acme-engineer"))
    volume_bytes = clients["demo"].get_json("/v1/passes?target=sat-001")["passes"][0]["uplink_bytes"]
    upload_bytes, admitted = volume_bytes * 8 // 10, {}
    for customer, client in clients.items():
        lifetime_s = int(cluster.start_time + 42 - time.time())
        status, body = client.send_stream("sat-001", 7, os.urandom(upload_bytes), expected_bytes=upload_bytes, lifetime_s=lifetime_s)
        log_message(customer, status, {key: body.get(key) for key in ("saved_bytes", "deadline", "estimated_delivery", "reason")})
        require_value(status == 200 or (status == 507 and customer == "acme"), f"upload of {customer}: {status} {body}")
        if status == 200:
            admitted[customer] = body["stream_id"]
    require_value(time.time() < cluster.start_time + 12, "the uploads were not saved before AOS")

    def get_outcomes():
        streams = {customer: clients[customer].get_json("/v1/streams/" + stream_id) for customer, stream_id in admitted.items()}
        is_pending = any(stream["state"] in ("queued", "active", "unconfirmed") for stream in streams.values())
        return None if is_pending else {customer: (stream["state"], stream["delivered_bytes"]) for customer, stream in streams.items()}

    outcomes = require_value(wait_until(get_outcomes, 80, 1), "no outcome after 80 s")
    return len(admitted) * upload_bytes > volume_bytes, f"{len(admitted)} x {upload_bytes} bytes were admitted for a volume of {volume_bytes}; outcomes {outcomes}"


run_script(test_admission)
