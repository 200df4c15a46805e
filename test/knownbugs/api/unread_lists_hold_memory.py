"""Each unread response of GET /v1/streams holds tens of MiB on a gateway, without a timeout, even after its token is revoked (C53, C22, S6).

One engineer with 20,000 finished streams requests the list 80 times, one after another, and reads only the headers.
An account may have 1,024 such requests on each gateway.

--control reads each response.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

STREAM_COUNT, REQUEST_COUNT, LIMIT_MIB = 20_000, 80, 1024


def check_memory():
    with Cluster([("gs-01", "sat-001", 3000, 3500, 2_000_000, 50_000_000)]) as cluster:
        alice = cluster.add_account("alice")
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda _: alice.require_api("POST", "streams", {"target": "sat-001", "port": 7, "label": "x" * 200}), range(STREAM_COUNT)))
        alice.run_json("stream", "cancel", "--pending")
        initial_mib, responses = cluster.read_memory_mib("gateway-2"), []
        for _ in range(REQUEST_COUNT):
            connection = alice.open_connection(1, timeout_s=20)
            connection.request("GET", "/v1/streams?limit=50000", headers={"Authorization": "Bearer " + alice.token})
            try:
                responses.append((connection, connection.getresponse()))
            except TimeoutError:
                break  # A gateway may limit concurrent listings.
            if IS_CONTROL:
                responses[-1][1].read()
        cluster.operator.run_json("fleet", "device", "revoke", alice.device_id)
        time.sleep(20)
        final_mib, peak_mib = cluster.read_memory_mib("gateway-2"), cluster.read_memory_mib("gateway-2", "VmHWM")
        try:
            byte_count = len(responses[0][1].read())
        except (OSError, http.client.HTTPException):
            byte_count = 0
        return peak_mib > LIMIT_MIB, (f"gateway-2 had {initial_mib} MiB resident, {peak_mib} MiB after {len(responses)} requests, and {final_mib} MiB "
                                      f"20 s after the revocation, when the first request still returned {byte_count} bytes")


run_check(check_memory)
