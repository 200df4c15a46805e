"""C17, C18, B11: a queue exceeds its limit after a change of leader.

24 connections have uploaded in a pass and are idle. In the gap, 8 others fill the queue of 16 MiB. The leader is stopped with SIGTERM, and the idle ones then write.
--reserved has one half-finished upload with expected_bytes instead of the idle connections. --control stops no gateway.
"""
from netcluster import *

LIMIT_BYTES = 16 << 20


def reproduce_bug(is_control):
    is_reserved = "--reserved" in sys.argv
    with Cluster(station_count=1, queue_limit_bytes=LIMIT_BYTES, engineers={"a1": "alpha", "a2": "alpha"}) as cluster:
        for account, first_gateway in ("a1", 1), ("a2", 2):
            json.dump(cluster.profiles[account] | {"gateways": cluster.profiles[account]["gateways"][first_gateway:first_gateway + 1]}, open(cluster.profile_paths[account], "w"))
            cluster.start_tunnel(account)
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster, 100_000_000)

        def connect_payload(account):
            connection = cluster.namespaces[account].create_socket()
            connection.connect((cluster.payload_addresses["sat-001", "alpha"], 9000))
            return connection

        def write_bytes(connection):
            with contextlib.suppress(OSError):
                connection.sendall(bytes(8 << 20))

        get_used_bytes = lambda: cluster.call_api("operator", "GET", "queues", gateway="gateway-2")[1]["queues"][0]["uplink_bytes"]
        idle = [connect_payload("a2") for _ in range(0 if is_reserved else 24)]
        for index, connection in enumerate(idle):
            connection.sendall(bytes(1 << 19))
            wait_until(lambda: sum(len(entry["data"]) for entry in server.connections) >= index + 1 << 19, 10, 0.02)
        plan_passes(cluster, [(3000, 3600)], 100_000_000)
        time.sleep(3)
        if is_reserved:
            stream_id = send_stream(cluster, bytes(1 << 20), "a2", "gateway-3", is_final=False, expected_bytes=13 << 20)
        for connection in [connect_payload("a1") for _ in range(8)]:
            start_thread(write_bytes, connection)
        time.sleep(4)
        before_bytes, note = get_used_bytes(), ""
        require_result(cluster.get_leader("sat-001") == "gateway-1", "gateway-1 does not lead the shard")
        if not is_control:
            cluster.stop_node("gateway-1", signal.SIGTERM)
        time.sleep(4)
        for connection in idle:
            start_thread(write_bytes, connection)
        if is_reserved:
            status, body = cluster.call_api("a2", "PUT", f"streams/{stream_id}/data?offset={1 << 20}", bytes(12 << 20), "gateway-3", 60)
            note = "" if status == 200 else f"; the reserved upload got {status}: {body}"
        time.sleep(5)
        return get_used_bytes() > LIMIT_BYTES or note, f"the queue held {before_bytes / LIMIT_BYTES:.0%} of its limit, and then {get_used_bytes() / LIMIT_BYTES:.0%}" + note


run_reproduction(repeat_until_broken(reproduce_bug, 6))
