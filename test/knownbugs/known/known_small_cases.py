"""Short reproductions. Usage: known_small_cases.py CASE [--control], where CASE is a key of CASES."""
import http.server

from netcluster import *


def plan_contacts(cluster, rows):
    """rows holds (station, start, end, uplink_bps, downlink_bps), with times in seconds from now. Returns now."""
    origin = time.time()
    cluster.apply_plan([(station, "sat-001", origin + start, origin + end, *rates) for station, start, end, *rates in rows])
    return origin


def queue_downlink(cluster, byte_count):
    connection = cluster.namespaces["sat-001"].create_socket()
    connection.connect((cluster.get_device_address("a1"), 9000))
    connection.sendall(os.urandom(byte_count))
    connection.shutdown(socket.SHUT_WR)
    return connection


def check_usage(cluster, is_control):
    """gs-01 delivers 1 MiB without a backhaul, the spacecraft restarts (not with --control), and gs-02 has the next pass."""
    server = RecordingServer(cluster, "sat-001", 9000)
    start_pass(cluster)
    origin = plan_contacts(cluster, [("gs-01", 10, 20, 2_000_000, 50_000_000), ("gs-02", 28, 40, 2_000_000, 50_000_000), ("gs-01", 3000, 3600, 2_000_000, 50_000_000)])
    sleep_until(origin + 3)
    send_stream(cluster, bytes(1 << 20))
    sleep_until(origin + 8)
    heal_partition = cluster.partition_node("gs-01", cluster.gateways)
    sleep_until(origin + 22)
    require_result(server.connections and server.connections[0]["end"] == "fin", "the pass without a backhaul did not deliver the stream")
    heal_partition()
    if not is_control:
        restart_node(cluster, "sat-001", signal.SIGTERM)
    sleep_until(origin + 46)
    usage = {row["station"]: row["uplink_bytes"] for row in cluster.call_api("operator", "GET", "usage")[1]["usage"]}
    return usage.get("gs-01", 0) < 1 << 20, f"gs-01 carried 1,048,576 bytes; the usage is {usage}"


def check_receive_only_fade(cluster, is_control):
    """A fade of 1 s (not with --control) early in the first of two receive-only passes, each of which could carry the whole stream."""
    start_pass(cluster)
    end_pass(cluster)
    queue_downlink(cluster, 12 << 20)
    origin = plan_contacts(cluster, [("gs-01", 5, 25, 0, 10_000_000), ("gs-01", 32, 52, 0, 10_000_000), ("gs-01", 3000, 3600, 2_000_000, 50_000_000)])
    if not is_control:
        cluster.set_radio_conditions([{"station": "gs-01", "spacecraft": "sat-001", "start": format_time(origin + 9), "end": format_time(origin + 10), "loss": 0.9, "burst_frames": 50}])
    saved_counts = []
    for offset_s in 12, 28, 55:
        sleep_until(origin + offset_s)
        saved_counts.append(sum(queue["downlink_bytes"] for queue in cluster.call_api("operator", "GET", "queues")[1]["queues"]))
    return saved_counts[-1] < 12 << 20, f"of {12 << 20} bytes, the ground had {saved_counts} just after the fade, after the first pass and after the second"


def check_connection_order(cluster, is_control):
    """The first connection's last ACK and first segment are lost (not with --control)."""
    cluster.start_tunnel("a1")
    server, connections = RecordingServer(cluster, "sat-001", 9000), []
    start_pass(cluster)
    end_loss = drop_output(cluster, "a1", f"tcp sport {1 if is_control else 5000} tcp flags & syn == 0")
    for index in range(2):
        connections.append(cluster.namespaces["a1"].create_socket())
        connections[-1].bind(("0.0.0.0", 5000 + index))
        connections[-1].connect((cluster.payload_addresses["sat-001", "alpha"], 9000))
        connections[-1].sendall(b"%d" % index)
    time.sleep(0.15)
    end_loss()
    time.sleep(5)
    order = [entry["data"] for entry in server.connections]
    return order != [b"0", b"1"], f"the payload accepted {order}"


def check_bucket_secret(cluster, is_control):
    """A bucket's secret is plain text on the gateways' disks. --control sets no bucket."""
    class StoreHandler(http.server.BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_response_only(200)
            self.end_headers()

    with cluster.core.enter_namespace():
        store = http.server.ThreadingHTTPServer(("192.0.2.1", 9000), StoreHandler, bind_and_activate=False)
    store.socket.bind(("192.0.2.1", 9000))
    store.socket.listen()
    start_thread(store.serve_forever)
    secret = os.urandom(16).hex()
    cluster.environment |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": secret}
    if not is_control:
        run_json_command(cluster, "bucket", "set", "alpha", "s3://imagery/raw", "--endpoint", "http://192.0.2.1:9000", account="operator")
    cluster.run_command("operator", "cluster", "write-config", "gateway-1")
    cluster.run_command("operator", "cluster", "backup", "backup.json")
    time.sleep(2)
    paths = sorted(os.path.relpath(path, cluster.directory) for path in glob.glob(cluster.directory + "/**", recursive=True) if os.path.isfile(path) and secret.encode() in open(path, "rb").read(1 << 24))
    return bool(paths), f"the secret is plain text in {paths}"


def check_staged_cancellation(cluster, is_control):
    """A staged command's device is revoked 3 s before AOS, while the station is cut off (not with --control)."""
    server = RecordingServer(cluster, "sat-001", 9000)
    start_pass(cluster)
    origin = plan_passes(cluster, [(12, 30), (3000, 3600)])
    sleep_until(origin + 3)
    send_stream(cluster, b"fire thruster")
    sleep_until(origin + 6)
    if not is_control:
        cluster.partition_node("gs-01", cluster.gateways)
    sleep_until(origin + 9)
    device_id = cluster.call_api("operator", "GET", "fleet")[1]["devices"][0]["id"]
    require_result(cluster.call_api("operator", "DELETE", f"fleet/devices/{device_id}")[0] == 200, "the revocation failed")
    sleep_until(origin + 20)
    return bool(server.connections), f"the revoked device's command ran {len(server.connections)} times"


def check_downlink_without_backhaul(cluster, is_control):
    """The station is cut off for a whole pass (not with --control), and returns after LOS."""
    start_pass(cluster)
    origin = plan_passes(cluster, [(8, 18), (3000, 3600)])
    sleep_until(origin + 3)
    queue_downlink(cluster, 1 << 20)
    heal_partition = (lambda: None) if is_control else cluster.partition_node("gs-01", cluster.gateways)
    sleep_until(origin + 20)
    heal_partition()
    time.sleep(15)
    saved_bytes = sum(queue["downlink_bytes"] for queue in cluster.call_api("operator", "GET", "queues")[1]["queues"])
    return saved_bytes < 1 << 20, f"the ground has {saved_bytes} of {1 << 20} bytes"


def check_override(cluster, is_control):
    """gateway-1 and gateway-2 save a command. gateway-1 is lost, and gateway-2 is overridden on an old disk (--control: its intact one)."""
    server, disk = RecordingServer(cluster, "sat-001", 9000), cluster.directory + "/data/gateway-2"
    start_pass(cluster)
    end_pass(cluster)
    time.sleep(35)
    shutil.copytree(disk, disk + ".old", ignore=shutil.ignore_patterns("reserve"))
    heal_partition = cluster.partition_node("gateway-3", ["gateway-1", "gateway-2"])
    stream_id = send_stream(cluster, b"command")
    cluster.stop_node("gateway-1")
    cluster.stop_node("gateway-2")
    heal_partition()
    if not is_control:
        shutil.rmtree(disk)
        os.rename(disk + ".old", disk)
    cluster.start_node("gateway-2")
    time.sleep(8)
    code, output, errors = cluster.run_command("operator", "cluster", "override-recovery", "gateway-2")
    print(output.decode(), errors)
    if code:
        return is_control, "override-recovery was refused"
    require_result(wait_until(lambda: cluster.call_api("a1", "GET", "queues", gateway="gateway-2")[0] == 200, 30), "the cluster did not resume")
    next_id = send_stream(cluster, b"other", gateway="gateway-2", port=8999)
    plan_passes(cluster, [(0, 3000)])
    wait_until(lambda: server.connections, 20)
    kinds = [event["kind"] for event in cluster.list_events("a1", "gateway-2") if event.get("port") != 8999]
    return not server.connections and not kinds, (f"saved stream {stream_id} ran {len(server.connections)} times, with events {kinds}; the next stream got the ID {next_id}, "
                                                  f"and {stream_id} is now reported as {cluster.call_api('a1', 'GET', 'streams/' + stream_id, gateway='gateway-2')[1].get('state', 'not found')}")


def check_reset_with_offline_client(cluster, is_control):
    """A reply expires while its TCP client is offline (--control: online, and not reading). The payload must get a RST."""
    run_json_command(cluster, "fleet", "customer", "rule", "alpha", 9000, "--lifetime", "10s", account="operator")
    cluster.start_tunnel("a1")
    listener, client = cluster.listen_tcp("sat-001", 9000), cluster.namespaces["a1"].create_socket()
    start_pass(cluster)
    client.connect((cluster.payload_addresses["sat-001", "alpha"], 9000))
    client.sendall(b"request")
    connection, _ = listener.accept()
    connection.recv(100)
    if not is_control:
        cluster.partition_node("a1", cluster.gateways)
    connection.settimeout(100)
    start_time = time.time()
    try:
        connection.sendall(bytes(1 << 20))
        end = connection.recv(1)
    except OSError as error:
        end = error
    kinds = [event["kind"] for event in cluster.list_events("a1") if event.get("port") == 9000]
    return isinstance(end, TimeoutError) and kinds, f"after {time.time() - start_time:.0f} s the payload's read gave {end!r}; events: {kinds}"


def check_leader_failure_at_los(cluster, is_control):
    """A download of 1 MiB reaches the ground 0.5 s before LOS, toward a client that is briefly offline. The leader is killed at LOS (not with --control)."""
    cluster.start_tunnel("a1")
    server, connection = RecordingServer(cluster, "a1", 9000), cluster.namespaces["sat-001"].create_socket()
    start_pass(cluster)
    origin = plan_passes(cluster, [(0, 8), (3000, 3600)])
    connection.connect((cluster.get_device_address("a1"), 9000))
    connection.sendall(bytes(1 << 20))
    sleep_until(origin + 6.9)
    end_outage = cluster.drop_packets("a1", "tcp dport 9000")
    sleep_until(origin + 7.3)
    connection.sendall(bytes(1 << 20))
    sleep_until(origin + 8)
    if not is_control:
        cluster.stop_node("gateway-1")
    end_outage()
    wait_until(lambda: len(server.connections[0]["data"]) == 2 << 20, 20)
    return len(server.connections[0]["data"]) < 2 << 20, f"in the gap, the client has {len(server.connections[0]['data'])} of {2 << 20} bytes"


def check_whole_stream_abandoned(cluster, is_control):
    """A device reads a payload's whole stream and closes (not with --control) while all gateways are down, and its last ACKs are lost with them."""
    cluster.start_tunnel("a1")
    cluster.namespaces["a1"].run_shell("echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries")
    listener = cluster.listen_tcp("a1", 9000)
    start_pass(cluster)
    end_loss = drop_output(cluster, "a1", "tcp sport 9000 tcp flags & syn == 0")
    queue_downlink(cluster, 100)
    connection, _ = listener.accept()
    byte_count = len(connection.recv(200))
    for name in cluster.gateways:
        cluster.stop_node(name)
    end_loss()
    if not is_control:
        connection.close()
    time.sleep(5)
    for name in cluster.gateways:
        cluster.start_node(name)
    time.sleep(25)
    state = next(stream["state"] for stream in list_streams(cluster) if stream.get("is_from_payload"))
    return state not in OUTCOMES, f"the device read {byte_count} of 100 bytes; the stream is {state}, with events {[event['kind'] for event in cluster.list_events('a1') if event.get('port') != 8999]}"


def check_delayed_syn(cluster, is_control):
    """A SYN whose client has gone (--control: and answers the SYN-ACK with a RST) leaves an empty stream."""
    cluster.start_tunnel("a1")
    server = RecordingServer(cluster, "sat-001", 9000)
    start_pass(cluster)
    end_loss = cluster.drop_packets("a1", "tcp sport 9000")
    with cluster.namespaces["a1"].create_socket() as client, contextlib.suppress(TimeoutError):
        client.settimeout(0.5)
        client.connect((cluster.payload_addresses["sat-001", "alpha"], 9000))
    if is_control:
        end_loss()
    time.sleep(120)
    stream_count = sum(row["stream_count"] for queue in cluster.call_api("operator", "GET", "queues")[1]["queues"] for row in queue["customers"] or [])
    states = [stream["state"] for stream in list_streams(cluster, "&port=9000")]
    return server.connections or set(states) - set(OUTCOMES), f"after 120 s the stream is {states}, the queue counts {stream_count} streams, and the payload got {len(server.connections)} connections"


def check_first_contact(cluster, is_control):
    """The first pass of a spacecraft that the ground has never heard (--control: has heard) has no backhaul."""
    server = RecordingServer(cluster, "sat-001", 9000)
    if is_control:
        start_pass(cluster)
    origin = plan_passes(cluster, [(12, 25), (3000, 3600)])
    sleep_until(origin + 3)
    send_stream(cluster, b"command")
    sleep_until(origin + 9)
    cluster.partition_node("gs-01", cluster.gateways)
    sleep_until(origin + 28)
    return not server.connections, f"the command ran {len(server.connections)} times in that pass"


CASES = {"26-syn": check_delayed_syn, "L21": check_first_contact,
         "6-override": check_override, "37": check_reset_with_offline_client, "40": check_leader_failure_at_los, "abandoned": check_whole_stream_abandoned,
         "27": check_usage, "29": check_receive_only_fade, "41": check_connection_order, "48": check_bucket_secret,
         "L22": check_downlink_without_backhaul, "L23": check_staged_cancellation}


def reproduce_bug(is_control):
    os.environ["PASSVPN_STATE_DIR"] = "state"
    with Cluster(gateway_settings={"bucket_networks": ["192.0.2.1/32"]}) as cluster:
        return CASES[sys.argv[1]](cluster, is_control)


run_reproduction(reproduce_bug)
