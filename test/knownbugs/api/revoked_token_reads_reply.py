"""A revoked token goes on reading a reply through a gateway that missed the revocation (S5, S6).

The read starts before the partition, and continues 10 s after the revocation. Socket buffers hold far less than half of the reply.

--control does not partition the gateway.
"""
from harness import *

REPLY_BYTES = 60 << 20


def check_read():
    server = RecordingServer(lambda data: bytes(REPLY_BYTES))
    with Cluster([("gs-01", "sat-001", 0, 600, 2_000_000, 100_000_000)], {"sat-001:9000": server.port}) as cluster:
        alice = cluster.add_account("alice")
        stream_id = alice.send_stream(b"dump", target="sat-001", port=9000)
        wait_until(lambda: alice.get_stream(stream_id)["is_reply_complete"], 90, "the reply is saved")
        time.sleep(2)
        connection = alice.open_connection(2, timeout_s=15)
        connection.request("GET", f"/v1/streams/{stream_id}/reply", headers={"Authorization": "Bearer " + alice.token})
        response, byte_count = connection.getresponse(), 0
        if not IS_CONTROL:
            cluster.set_partition("gateway-3", True)
            time.sleep(2)
        cluster.operator.run_json("fleet", "device", "revoke", alice.device_id)
        time.sleep(10)
        try:
            while chunk := response.read(1 << 16):
                byte_count += len(chunk)
        except (OSError, http.client.HTTPException):
            pass
        return byte_count > REPLY_BYTES // 2, f"from 10 s after its revocation, the token read {byte_count} of {REPLY_BYTES} reply bytes"


run_check(check_read)
