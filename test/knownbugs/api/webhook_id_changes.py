"""An event changes, and is posted with another Webhook-Id, after its engineer is removed (C26, K43).

The endpoint accepts one event and fails the next, so the page's cursor is not saved. The engineer is removed, and the
webhook process restarts. The repeat of the first event must have the same Webhook-Id.

--control does not remove the engineer.
"""
from harness import *
from webhook_endpoint import *


def check_webhook_id():
    with Cluster([("gs-01", "sat-001", 0, 600, 2_000_000, 50_000_000)]) as cluster:
        alice = cluster.add_account("alice")
        first_id, second_id = (alice.run_json("send", "sat-001:7", "--wait", stdin=b"command")["stream_id"] for _ in range(2))
        events_before = cluster.operator.run_json("events")["events"]
        endpoint = WebhookEndpoint(lambda event: 200 if event["stream_id"] == first_id else 503)
        process = start_webhook(cluster, cluster.operator, endpoint, "demo")
        wait_until(lambda: len(endpoint.posts) >= 2, 20, "both events are posted")
        if not IS_CONTROL:
            cluster.operator.run_json("fleet", "engineer", "remove", "alice")
        process.terminate()
        process.wait(10)
        time.sleep(0.5)
        endpoint.get_status = lambda event: 200
        start_webhook(cluster, cluster.operator, endpoint, "demo")
        wait_until(lambda: any(post["event"]["stream_id"] == second_id and post["status"] == 200 for post in endpoint.posts), 20, "the second event is accepted")
        for post in endpoint.posts:
            print(post["id"], post["event"]["stream_id"], post["event"]["kind"], repr(post["event"]["engineer"]), post["status"])
        id_count = len({post["id"] for post in endpoint.posts})
        has_changed = cluster.operator.run_json("events")["events"] != events_before
        return id_count != 2 or has_changed, f"2 events were posted with {id_count} Webhook-Id values; the listed events changed: {has_changed}"


run_check(check_webhook_id)
