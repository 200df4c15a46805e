"""B5, C24, C25: bytes are delivered after their deadline.

Default: a command with a lifetime of 40 s, on an established connection, waits 30 s on the ground, and reaches the spacecraft in a short pass while the payload is unreachable.
The payload returns 20 s after the deadline. --control keeps the pass open.
--two-restarts: the payload sends with a lifetime of 15 s between two restarts in a gap, and the pass comes 35 s later. --control omits the second restart.
"""
from netcluster import *


def check_downlink(is_control):
    with Cluster(station_count=1, payload_port_rules=[{"port": 9000, "lifetime_ns": 15 * 10**9}]) as cluster:
        cluster.start_tunnel("a1")
        server = RecordingServer(cluster, "a1", 9000)
        start_pass(cluster)
        end_pass(cluster)
        restart_node(cluster, "sat-001", signal.SIGTERM)
        time.sleep(2)
        connection = cluster.namespaces["sat-001"].create_socket()
        connection.bind(("0.0.0.0", 9000))
        connection.connect((cluster.get_device_address("a1"), 9000))
        connection.sendall(b"position fix\n")
        connection.shutdown(socket.SHUT_WR)
        sent_at = time.time()
        time.sleep(35)
        if not is_control:
            restart_node(cluster, "sat-001", signal.SIGTERM)
        start_pass(cluster)
        entry = wait_until(lambda: next((entry for entry in server.connections if entry["data"]), None), 10)
        return bool(entry), f"bytes with a lifetime of 15 s arrived after {entry['accepted_at'] - sent_at:.0f} s" if entry else "the expired bytes did not arrive"


def check_uplink(is_control):
    with Cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        stream_id = send_stream(cluster, b"login\n", is_final=False, lifetime_s=40)
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["delivered_bytes"], 10), "the connection was not established")
        end_outage = cluster.drop_packets("sat-001", "ip saddr 10.144.0.0/15")
        plan_passes(cluster, [(33, 200 if is_control else 39), (3000, 3600)])
        time.sleep(3)
        ApiClient(cluster).require_api("PUT", f"streams/{stream_id}/data?offset=6", b"fire thruster\n")
        deadline = parse_time(get_stream(cluster, stream_id)["deadline"])
        sleep_until(deadline + 20)
        end_outage()
        has_run = wait_until(lambda: b"fire" in server.connections[0]["data"], 30)
        return has_run, f"the command {'ran %.0f s after its deadline' % (time.time() - deadline) if has_run else 'did not run'}; the stream is {get_stream(cluster, stream_id)['state']}"


run_reproduction(check_downlink if "--two-restarts" in sys.argv else check_uplink)
