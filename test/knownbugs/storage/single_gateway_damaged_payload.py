"""On a single gateway, one damaged history batch blocks all keyed opens and history queries of its shard.

One bit of an archived batch is inverted, and the gateway restarts.
Expected (docs/storage.md#history): the batch is omitted, events can be listed, and a key is accepted with is_key_new. --control inverts no bit.
--stream instead damages the second of five waiting commands, and expects the other four to be delivered in the next pass.
"""
import os
import struct
import sys
import time

from harness import Sink, require_result, run_script, wait_until


def invert_payload_bit(path, is_selected):
    """Inverts a bit in the payload of the first log record for which is_selected(metadata, payload) is true."""
    with open(path, "r+b") as file:
        data, offset = file.read(), 0
        while offset < len(data):
            metadata_bytes, payload_bytes = struct.unpack_from("<II", data, offset + 8)
            start = offset + 24 + metadata_bytes
            if payload_bytes and is_selected(data[offset + 24:start], data[start:start + payload_bytes]):
                return os.pwrite(file.fileno(), bytes([data[start] ^ 1]), start)
            offset = start + payload_bytes
    return 0


def run_history_scenario(environment, is_control):
    environment.start_local_cluster([("gs-01", "sat-001", 7000, 7200, 2_000_000, 50_000_000)], gateway_count=1)
    engineer, directory = environment.engineer, environment.nodes["gateway-1"]["data_dir"]
    for index in range(200):
        status, body = engineer.send_stream("gateway-1", "sat-001", 7, b"command\n", idempotency_key=f"key-{index}")
        require_result(status == 200, f"upload failed: {body}")
        engineer.call("gateway-1", "POST", f"streams/{body['stream_id']}/cancel")
    require_result(wait_until(lambda: os.path.exists(os.path.join(directory, "history-1")), 60), "nothing was archived")
    engineer.send_stream("gateway-1", "sat-001", 7, b"command\n")
    environment.stop_node("gateway-1")
    if not is_control:
        require_result(invert_payload_bit(os.path.join(directory, "0000000001.log"), lambda metadata, _: b"Archive" in metadata), "no batch in the log")
    environment.start_node("gateway-1")
    engineer.close_connections()
    time.sleep(20)
    open_status, body = engineer.send_stream("gateway-1", "sat-001", 7, b"command\n", 45, idempotency_key="unused-key", is_key_new=True)
    list_status, _ = engineer.call("gateway-1", "GET", "streams", timeout_s=45)
    has_events = engineer.list_events("gateway-1") is not None
    return open_status != 200 or list_status != 200 or not has_events, (
        f"an open with is_key_new gave {open_status} {body.get('reason') or ''}, the stream list {list_status}; events can be listed: {has_events}")


def run_stream_scenario(environment, is_control):
    sink = Sink()
    environment.start_local_cluster([("gs-01", "sat-001", 7000, 7200, 2_000_000, 50_000_000)], 1, [f"sat-001:9000=127.0.0.1:{sink.port}"])
    engineer = environment.engineer
    stream_ids = [engineer.send_stream("gateway-1", "sat-001", 9000, b"command-%d\n" % index)[1]["stream_id"] for index in range(5)]
    environment.stop_node("gateway-1")
    if not is_control:
        path = os.path.join(environment.nodes["gateway-1"]["data_dir"], "0000000001.log")
        require_result(invert_payload_bit(path, lambda _, payload: payload == b"command-1\n"), "the command is not in the log")
    environment.start_node("gateway-1")
    time.sleep(3)
    environment.add_contact("gs-01", "sat-001", time.time(), time.time() + 60)
    intact_ids = stream_ids[:1] + stream_ids[2:]
    is_delivered = wait_until(lambda: all(engineer.get_stream("gateway-1", stream_id).get("state") == "delivered" for stream_id in intact_ids), 65, 1)
    return not is_delivered, (f"states after the pass: {[engineer.get_stream('gateway-1', stream_id).get('state') for stream_id in stream_ids]}; "
                              f"events: {[event['kind'] for event in engineer.list_events('gateway-1')]}")


run_script(run_stream_scenario if "--stream" in sys.argv else run_history_scenario)
