"""A bulk `stream retry` that the client repeats on another gateway omits the streams that its first attempt made (K5, K30, K39).

The gateway is killed during the command. The client sends one Idempotency-Key with both attempts, but the endpoint ignores it.
With --removal, a repeated `DELETE /v1/fleet/engineers/NAME` is checked instead: it answers not_found after the first has succeeded.

--control kills no gateway, and repeats nothing.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

STREAM_COUNT = 3000


def check_removal():
    with Cluster([("gs-01", "sat-001", 3000, 3500, 2_000_000, 50_000_000)]) as cluster:
        cluster.add_account("alice")
        statuses = []
        for gateway_index in range(1 if IS_CONTROL else 2):
            time.sleep(0.5)
            statuses.append(cluster.operator.call_api("DELETE", "fleet/engineers/alice", gateway_index=gateway_index, headers={"Idempotency-Key": "removal-1"})[0])
        return set(statuses) != {200}, f"requests with one Idempotency-Key returned {statuses}"


def check_retry():
    with Cluster([("gs-01", "sat-001", 0, 600, 20_000_000, 50_000_000)], radio_rows=[("gs-01", "sat-001", 0, 600, 100, 0, 1)]) as cluster:
        engineer = cluster.engineer
        engineer.run_json("send", "sat-001:7", "--wait", stdin=b"link check")

        def send_to_closed_port(_):
            stream_id = engineer.require_api("POST", "streams", {"target": "sat-001", "port": 9000})["stream_id"]
            engineer.call_api("PUT", f"streams/{stream_id}/data", b"command")

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(send_to_closed_port, range(STREAM_COUNT)))
        time.sleep(5)
        engineer.run_json("stream", "cancel", "--pending")
        count_pending = lambda: len(engineer.run_json("stream", "list", "--pending", "--limit", 50000)["streams"])
        wait_until(lambda: count_pending() == 0, 60, "no stream is pending")
        retry = cluster.start_process(engineer.build_command("stream", "retry", "--state", "failed", "--json"), stdout=subprocess.PIPE)
        wait_until(lambda: engineer.require_api("GET", "streams?pending=true&limit=50")["is_truncated"], 20, "50 streams are retried", 0.005)
        if not IS_CONTROL:
            cluster.signal_node(cluster.find_gateway(retry.pid), signal.SIGKILL)
        reported_count, made_count = len(json.loads(retry.communicate(timeout=90)[0])["streams"]), count_pending()
        return reported_count != made_count, f"stream retry exited {retry.returncode} and reported {reported_count} new streams; it made {made_count}"


run_check(check_removal if "--removal" in sys.argv else check_retry)
