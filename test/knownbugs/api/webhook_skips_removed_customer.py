"""A webhook skips the events that wait for it once their customer is removed, so the end of saved streams is never reported (K42, O15).

The webhook process is stopped while the operator removes the customer's payload, account and record.

--control keeps the customer's record.
"""
from harness import *
from webhook_endpoint import *


def check_webhook():
    with Cluster([("gs-01", "sat-001", 3000, 3500, 2_000_000, 50_000_000)]) as cluster:
        operator, endpoint = cluster.operator, WebhookEndpoint()
        operator.require_api("POST", "fleet/customers", {"name": "other"})
        operator.require_api("POST", "fleet/payloads", {"name": "other.sat-001", "spacecraft": "sat-001", "customer": "other"})
        stream_id = cluster.add_account("alice", "other").run_json("send", "sat-001:7", stdin=b"command")["stream_id"]
        operator.run_json("fleet", "payload", "remove", "other.sat-001")
        wait_until(lambda: operator.get_stream(stream_id)["state"] == "failed", 10, "the stream fails")
        operator.run_json("fleet", "engineer", "remove", "alice")
        if not IS_CONTROL:
            operator.run_json("fleet", "customer", "remove", "other")
        time.sleep(1)
        start_webhook(cluster, operator, endpoint, "other")
        time.sleep(8)
        listed = [(event["kind"], event["customer"]) for event in operator.run_json("events")["events"]]
        return not endpoint.posts, f"listed events as (kind, customer): {listed}; the endpoint got {len(endpoint.posts)} posts"


run_check(check_webhook)
