"""An open that waited in a paused gateway is admitted when that gateway continues.

The client gives up on the paused gateway, closes that connection, and repeats the open with the same `transient:` key on another, as the Go client does.
Default: the repeat is delivered, and archived with 300 other streams. --refused: the repeat is refused with queue_full, and the queue then drains.
In both cases the payload must get no further connection. --keep-open leaves the first connections open. --control sends nothing to the paused gateway.
With --awaits-upload, the payload gets no connection, but the streams stay pending.
"""
from netcluster import *

OPEN_COUNT = 10


def reproduce_bug(is_control):
    is_refused = "--refused" in sys.argv
    with Cluster(station_count=1, queue_limit_bytes=4 << 20) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster, 20_000_000)
        if is_refused:
            end_pass(cluster)
            send_stream(cluster, bytes(3_900_000), port=8999, expected_bytes=3_900_000)
        api_client, late_clients = ApiClient(cluster), [ApiClient(cluster, gateway="gateway-3") for _ in range(OPEN_COUNT)]
        cluster.signal_node("gateway-3", signal.SIGSTOP)
        time.sleep(0.2)
        for index, late_client in enumerate(late_clients):
            request = {"target": "sat-001", "port": 9000, "idempotency_key": f"transient:{index}"} | ({"expected_bytes": 300_000} if is_refused else {})
            request |= {"awaits_upload": True} if "--awaits-upload" in sys.argv else {}
            if not is_control:
                late_client.write_request("POST", "streams", request)
            if "--keep-open" not in sys.argv:
                late_client.connection.close()
            if is_refused:
                api_client.write_request("POST", "streams", request)
                require_result(api_client.read_response()[0] == 507, "the repeat was not refused")
            else:
                api_client.send_stream(b"command", **request)
        if is_refused:
            start_pass(cluster, 20_000_000)
            wait_until(lambda: not list_streams(cluster, "&pending=true"), 20)
        else:
            for _ in range(2):
                for _ in range(300):
                    api_client.send_stream(b"other", port=8999)
                time.sleep(15)
        cluster.signal_node("gateway-3", signal.SIGCONT)
        time.sleep(15)
        extra_count = len(server.connections) - (0 if is_refused else OPEN_COUNT)
        wait_until(lambda: not list_streams(cluster, "&pending=true&port=9000"), 60, 2)
        pending_count = len(list_streams(cluster, "&pending=true&port=9000"))
        return extra_count or pending_count, (f"after {OPEN_COUNT} {'refused' if is_refused else 'delivered'} opens, the payload got {extra_count} extra connections, "
                                              f"and {pending_count} streams stay pending; states: {sorted({stream['state'] for stream in list_streams(cluster, '&port=9000')})}")


run_reproduction(reproduce_bug)
