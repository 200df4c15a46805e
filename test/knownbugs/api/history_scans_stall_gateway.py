"""One engineer's filtered listings stall a gateway for every customer (C22, C21, B3).

Each `stream list --state failed` decodes the engineer's whole history on a goroutine of its own, which nothing limits or cancels.
The nodes run with GOMAXPROCS=2, so that the script needs few cores.

--control makes the same requests with pending=true, which reads no history.
"""
import collections
from concurrent.futures import ThreadPoolExecutor

from harness import *

STREAM_COUNT, REQUEST_COUNT, LIMIT_S = 30_000, int(os.environ.get("REQUEST_COUNT", "1000")), 3
os.environ.setdefault("GOMAXPROCS", "2")


def check_flood():
    with Cluster([("gs-01", "sat-001", 3000, 3500, 2_000_000, 50_000_000)]) as cluster:
        engineer, operator = cluster.engineer, cluster.operator
        operator.require_api("POST", "fleet/customers", {"name": "other"})
        operator.require_api("POST", "fleet/payloads", {"name": "other.sat-001", "spacecraft": "sat-001", "customer": "other"})
        other = cluster.add_account("other-engineer", "other")
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda _: engineer.require_api("POST", "streams", {"target": "sat-001", "port": 7}), range(STREAM_COUNT)))
        engineer.run_json("stream", "cancel", "--pending")
        time.sleep(30)  # The finished streams are archived meanwhile.
        list_leaders = lambda: [group.get("leader") for group in operator.run_json("status")["groups"]]
        leaders, connections = list_leaders(), [engineer.open_connection(1) for _ in range(REQUEST_COUNT)]
        for connection in connections:
            connection.connect()
        for connection in connections:
            connection.request("GET", "/v1/streams?" + ("pending=true" if IS_CONTROL else "state=failed"), headers={"Authorization": "Bearer " + engineer.token})
        results, deadline = [], time.time() + 30
        while time.time() < deadline:
            started_at = time.time()
            exit_code = other.run_command("send", "sat-001:7", "--idempotency-key", f"command-{len(results)}", stdin=b"command").returncode
            results.append((round(time.time() - started_at, 2), exit_code))
            time.sleep(0.2)
        moved_count = sum(before != after for before, after in zip(leaders, list_leaders()))
        print("first sends as (seconds, exit code):", results[:15], "peak MiB:", [cluster.read_memory_mib(f"gateway-{index}", "VmHWM") for index in (1, 2, 3)])
        exit_codes = dict(collections.Counter(code for _, code in results))
        return max(results)[0] > LIMIT_S or set(exit_codes) != {0}, (f"after {REQUEST_COUNT} listings, another customer's {len(results)} sends took up to {max(results)[0]} s, "
                                                                     f"with exit codes {exit_codes}; {moved_count} groups have another leader")


run_check(check_flood)
