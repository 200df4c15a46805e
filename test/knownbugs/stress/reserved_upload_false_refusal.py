"""An upload whose length is reserved is saved whole with status 200, but gets a `refused` event if the rest of the queue is full.

The FIN has its own request here. With one request, the event appears only if the FIN is committed after the last byte (about 5 %).
--control leaves the rest of the queue free.
"""
import time

from harness import IS_CONTROL, MIB, ApiClient, log_message, require_value, run_script

UPLOAD_BYTES, UPLOAD_COUNT = 300_000, 20


def test_events(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 3000, 3420, 2_000_000, 50_000_000)], queue_limit_bytes=16 * MIB)
    demo = ApiClient(cluster.engineer_profile)
    stream_ids = [demo.open_stream("sat-001", 7, expected_bytes=UPLOAD_BYTES)[1]["stream_id"] for _ in range(UPLOAD_COUNT)]
    if not IS_CONTROL:
        result = cluster.run_cli("send", "sat-001:7", profile=cluster.engineer_profile, data=bytes(32 * MIB))
        log_message(result.stderr.decode().strip())
        require_value(result.returncode == 3, "the upload of unknown length did not fill the queue")
    for stream_id in stream_ids:
        demo.call_api("PUT", f"/v1/streams/{stream_id}/data?final=false", bytes(UPLOAD_BYTES))
        status, body = demo.call_api("PUT", f"/v1/streams/{stream_id}/data?offset={UPLOAD_BYTES}", b"")
        require_value(status == 200 and body["is_complete"], f"reserved upload: {status} {body}")
    time.sleep(2)
    events = [event for event in demo.list_events() if event["kind"] == "refused" and event.get("stream_id") in stream_ids]
    log_message(events[:1])
    return events, f"{len({event['stream_id'] for event in events})} of {UPLOAD_COUNT} uploads that were saved whole at the first attempt have a `refused` event"


run_script(test_events)
